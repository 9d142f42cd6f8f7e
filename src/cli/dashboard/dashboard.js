// Renders /state.json. Names from the cluster reach the page only as text nodes and attributes.
'use strict';

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 5000;
const MAX_LABELLED_NODE_COUNT = 100;
const MAX_FULL_NAME_LENGTH = 14;
const FIGURE_IDS = ['writes', 'latency', 'redundancy', 'debt', 'repair', 'capacity'];
const MAX_PROBLEM_COUNT = 50;
const MAX_VOLUME_COUNT = 50;
const VOLUME_WARNING_FRACTION = 0.9;
const NODE_STYLES = {
  up: {symbol: '', label: 'up'},
  slow: {symbol: '~', label: 'slow'},
  down: {symbol: '!', label: 'down or silent'},
  dead: {symbol: '\u00d7', label: 'dead'},
  other: {symbol: 'i', label: 'full, draining or with a failed disk'},
};

function formatNumber(value) {
  return value.toLocaleString('en', value < 100 ? {maximumSignificantDigits: 3} : {maximumFractionDigits: 0});
}

function formatBytes(value) {
  const exponent = Math.max(0, Math.min(5, Math.floor(Math.log2(value || 1) / 10)));
  return `${formatNumber(value / 1024 ** exponent)} ${['B', 'KiB', 'MiB', 'GiB', 'TiB', 'PiB'][exponent]}`;
}

const formatMilliseconds = (value) => value === null ? '\u2013' : `${formatNumber(value)} ms`;
const formatSeconds = (value) => `${formatNumber(value)} s`;
const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? '' : 's'}`;
const formatLowerBound = (text, isExact) => isExact ? text : `\u2265 ${text}`;
const getElement = (id) => document.getElementById(id);

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

const createElement = (tag, attributes, ...children) =>
    fillElement(document.createElement(tag), attributes, children);
const createShape = (tag, attributes, ...children) =>
    fillElement(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

// Keeps the unchanged children, and with them a selection of their text.
function updateChildren(id, children) {
  const element = getElement(id);
  children.forEach((child, index) => {
    const previous = element.childNodes[index];
    if (!previous) {
      element.append(child);
    } else if (!previous.isEqualNode(child)) {
      previous.replaceWith(child);
    }
  });
  while (element.childNodes.length > children.length) element.lastChild.remove();
}

function renderFigure(id, figure = 'unknown', detail = '', isWarning = false) {
  updateChildren(id, [document.createTextNode(figure)]);
  getElement(id).classList.toggle('warning', isWarning);
  updateChildren(`${id}-detail`, [document.createTextNode(detail)]);
}

function renderHealth(text, isWarning) {
  updateChildren('health', [document.createTextNode(text)]);
  getElement('health').className = isWarning ? 'warning' : 'detail';
}

function classifyNode(node) {
  if (node.state === 'dead') return 'dead';
  if (node.state === 'down' || !node.is_responding) return 'down';
  if (node.is_slow) return 'slow';
  return node.is_full || node.is_draining || node.is_in_maintenance || node.failed_disk_count > 0 ? 'other' : 'up';
}

// Returns `names` without the leading and trailing words that all of them share, if any is long.
function shortenNames(names) {
  if (names.every((name) => name.length <= MAX_FULL_NAME_LENGTH)) return names;
  let wordLists = names.map((name) => name.split(/([-._:])/));
  const isShared = (index) => wordLists.every((words) => words.length > 1 && words.at(index) === wordLists[0].at(index));
  const [prefix, suffix] = [0, -1].map((index) => isShared(index) ? '\u2026' : '');
  while (isShared(0)) wordLists = wordLists.map((words) => words.slice(1));
  while (isShared(-1)) wordLists = wordLists.map((words) => words.slice(0, -1));
  return wordLists.map((words) => prefix + words.join('') + suffix);
}

// In a large cluster, only the nodes that need attention have a label.
function renderNodes(nodes) {
  const labels = shortenNames(nodes.map((node) => node.name));
  const areAllLabelled = nodes.length <= MAX_LABELLED_NODE_COUNT;
  getElement('nodes').style.setProperty('--cell-width', areAllLabelled ? '96px' : '20px');
  updateChildren('nodes', nodes.map((node, index) => {
    const style = classifyNode(node);
    const causes = style === 'slow' ? ` (${node.slow_causes.join(', ')})` : '';
    const title = [
      `${node.name} (${node.address}): ${NODE_STYLES[style].label}${causes}`,
      `round trip ${formatMilliseconds(node.round_trip_ms)}, ` +
          `disk ${formatLowerBound(formatMilliseconds(node.disk_latency_ms), node.is_disk_latency_exact)}`,
      `${node.used_bytes === null ? 'unknown use' : formatBytes(node.used_bytes)} of ${formatBytes(node.capacity_bytes)}`,
    ].join('\n');
    return createElement('div', {class: `node ${style}`, title},
        areAllLabelled || style !== 'up' ? `${NODE_STYLES[style].symbol} ${labels[index]}${causes}` : '');
  }));
  updateChildren('legend', Object.entries(NODE_STYLES).map(([style, {symbol, label}]) => {
    const count = nodes.filter((node) => classifyNode(node) === style).length;
    return createElement('span', {}, createElement('span', {class: `node ${style}`}, symbol), `${count} ${label}`);
  }));
}

// `series` is a list of [key in a sample, color, label]. A null value leaves a gap.
function renderChart(id, history, series, formatValue) {
  const {width, height} = getElement(id).getBoundingClientRect();
  const [left, top, bottom] = [62, 18, height - 18];
  const [startTime, endTime] = [history[0].time_ms, history.at(-1).time_ms];
  const maximum = Math.max(...history.flatMap((sample) => series.map(([key]) => sample[key]))) || 1;
  const getX = (time) => left + (width - left - 2) * (time - startTime) / (endTime - startTime || 1);
  const getY = (value) => bottom - (bottom - top) * value / maximum;
  const shapes = [0, maximum / 2, maximum].flatMap((value) => [
    createShape('path', {d: `M${left} ${getY(value)}H${width}`, stroke: 'var(--line)'}),
    createShape('text', {x: left - 6, y: getY(value) + 4, 'text-anchor': 'end'}, formatValue(value)),
  ]);
  for (const [time, anchor] of [[startTime, 'start'], [endTime, 'end']]) {
    shapes.push(createShape('text', {x: getX(time), y: height - 2, 'text-anchor': anchor},
        new Date(time).toLocaleTimeString('en-GB')));
  }
  series.forEach(([key, color, label], seriesIndex) => {
    const steps = history.map((sample, index) => sample[key] === null ? '' :
        `${index > 0 && history[index - 1][key] !== null ? 'L' : 'M'}${getX(sample.time_ms)} ${getY(sample[key])}`);
    shapes.push(createShape('path', {d: steps.join(''), stroke: color, fill: 'none', 'stroke-width': 2}),
        createShape('text', {x: left + 56 * seriesIndex, y: 10, fill: color}, label));
  });
  updateChildren(id, shapes);
}

function renderClients(id, clients) {
  updateChildren(id, clients.map((client) => createElement('tr', {}, ...[
    client.name,
    formatNumber(client.writes_per_second),
    formatBytes(client.written_bytes_per_second),
    formatBytes(client.read_bytes_per_second),
    formatMilliseconds(client.p99_ms),
    formatNumber(client.failed_writes_per_second),
  ].map((text) => createElement('td', {}, text)))));
}

// Returns the higher of the used fractions of the two limits, or -1 without a limit.
function getUsedFraction(volume) {
  const divideByLimit = (value, limit) => limit === null ? -1 : limit === 0 ? 1 : value / limit;
  return Math.max(divideByLimit(volume.used_bytes, volume.byte_limit), divideByLimit(volume.inode_count, volume.inode_limit));
}

// `volumes` is null while their usage is unknown. A root volume without limits or snapshots is not shown alone.
function renderVolumes(volumes) {
  const createRow = (attributes, ...texts) =>
      createElement('tr', attributes, ...texts.map((text) => createElement('td', {}, text)));
  if (volumes === null) return updateChildren('volumes', [createRow({}, 'unknown')]);
  getElement('volumes-section').hidden = volumes.every((volume) => volume.volume_id === 0 && getUsedFraction(volume) < 0 && volume.snapshot_count === 0);
  volumes.sort((left, right) => getUsedFraction(right) - getUsedFraction(left) || right.used_bytes - left.used_bytes);
  const rows = volumes.slice(0, MAX_VOLUME_COUNT).map((volume) => {
    const fraction = getUsedFraction(volume);
    return createRow({class: fraction >= VOLUME_WARNING_FRACTION ? 'warning' : ''},
        (volume.path ?? `volume ${volume.volume_id}`) + (volume.is_converting ? ' (converting)' : ''),
        formatBytes(volume.used_bytes), volume.byte_limit === null ? 'none' : formatBytes(volume.byte_limit),
        formatNumber(volume.inode_count), volume.inode_limit === null ? 'none' : formatNumber(volume.inode_limit),
        fraction < 0 ? '\u2013' : `${formatNumber(100 * fraction)}%`,
        formatNumber(volume.snapshot_count), formatBytes(volume.preserved_bytes),
        volume.newest_snapshot_time_ms === null ? '\u2013' : new Date(volume.newest_snapshot_time_ms).toLocaleString('en-GB'));
  });
  if (volumes.length > MAX_VOLUME_COUNT) rows.push(createRow({}, `and ${volumes.length - MAX_VOLUME_COUNT} more`));
  updateChildren('volumes', rows);
}

function renderActivity(activity) {
  const isPartial = activity.silent_node_count > 0;
  const note = isPartial ? `\nwithout the reports on ${formatCount(activity.silent_node_count, 'silent node')}` : '';
  const hasFailures = activity.failed_writes_per_second > 0;
  renderFigure('writes', formatLowerBound(`${formatNumber(activity.writes_per_second)}/s`, !isPartial),
      `${formatBytes(activity.written_bytes_per_second)}/s\nfrom ${formatCount(activity.active_client_count, 'client')}` +
      (hasFailures ? `\n${formatNumber(activity.failed_writes_per_second)}/s fail` : '') + note, hasFailures);
  renderFigure('latency', formatMilliseconds(activity.p99_ms),
      `p50 ${formatMilliseconds(activity.p50_ms)}\np99.9 ${formatMilliseconds(activity.p999_ms)}${note}`);
}

function renderBackfill(backfill) {
  for (const id of ['debt', 'repair']) {
    renderFigure(id, formatLowerBound(formatBytes(backfill[`${id}_bytes`]), backfill.are_byte_counts_exact),
        `${formatCount(backfill[`${id}_segment_count`], 'segment')}\n` +
        `oldest ${formatSeconds(backfill[`oldest_${id}_age_seconds`])}`);
  }
  if (!backfill.is_redundancy_known) return renderFigure('redundancy');
  const spareShardCount = backfill.lowest_shard_count - 10;
  const lossText = `some data ${backfill.unavailable_segment_count > 0 ? 'is' : 'may be'} unavailable`;
  renderFigure('redundancy', formatLowerBound(`${backfill.lowest_shard_count} of 14`, backfill.is_shard_count_exact),
      spareShardCount < 0 ? lossText : `data survives at least\n${spareShardCount} node losses`,
      spareShardCount < 2);
}

// Withdraws every figure. The other sections keep their last contents, dimmed.
function renderUnknown(reason) {
  renderHealth(`Unknown: ${reason}`, true);
  for (const id of FIGURE_IDS) renderFigure(id);
  document.body.className = 'stale';
}

function formatVerdict(status) {
  const faults = [];
  if (status.backfill.unavailable_segment_count > 0) faults.push('Data unreadable');
  if (!status.is_writable) faults.push('Writes fail');
  return faults.join('. ') || (status.is_healthy ? 'Healthy' : 'Degraded');
}

function renderState({status, activity, history, volumes}) {
  const {backfill, capacity, problems} = status;
  if (status.nodes.some((node) => node.is_responding)) {
    const sampleTime = new Date(history.at(-1).time_ms).toLocaleTimeString('en-GB');
    renderHealth(`${formatVerdict(status)} at ${sampleTime}`, !status.is_healthy);
    renderActivity(activity);
  } else {
    renderUnknown('no node answers');
  }
  document.body.className = problems.length > 0 ? 'has-problems' : '';
  if (backfill.unknown_partition_count < status.partitions.length) {
    renderBackfill(backfill);
  } else {
    for (const id of ['redundancy', 'debt', 'repair']) renderFigure(id);
  }
  if (capacity.capacity_bytes === 0) {
    renderFigure('capacity');
  } else {
    renderFigure('capacity', `${formatNumber(100 * capacity.used_bytes / capacity.capacity_bytes)}% used`,
        `${formatBytes(capacity.used_bytes)} of ${formatBytes(capacity.capacity_bytes)}; ` +
        `room for ${formatBytes(capacity.writable_bytes)} of file data` +
        (capacity.silent_node_count > 0 ? `\nwithout ${formatCount(capacity.silent_node_count, 'silent node')}` : ''));
  }
  renderNodes(status.nodes);
  renderChart('latency-chart', history,
      [['p50_ms', '#2a9d5c', 'p50'], ['p99_ms', '#2f76d2', 'p99'], ['p999_ms', '#b455c9', 'p99.9']],
      formatMilliseconds);
  renderChart('debt-chart', history,
      [['debt_bytes', '#d9822b', 'backfill'], ['repair_bytes', '#2f76d2', 'repair']], formatBytes);
  renderChart('age-chart', history, [['debt_age_seconds', '#d9822b', '']], formatSeconds);
  renderClients('clients', activity.busiest_clients);
  renderClients('clients-by-bytes', activity.busiest_clients_by_bytes);
  renderVolumes(volumes);
  const lines = problems.length === 0 ? ['None'] : problems.slice(0, MAX_PROBLEM_COUNT);
  if (problems.length > MAX_PROBLEM_COUNT) lines.push(`and ${problems.length - MAX_PROBLEM_COUNT} more`);
  updateChildren('problems', lines.map((line) => createElement('li', {}, line)));
}

async function refreshPage() {
  try {
    const state = await (await fetch('state.json', {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)})).json();
    if (state === null) {
      renderUnknown('the dashboard has no recent sample');
    } else {
      renderState(state);
    }
  } catch (error) {
    renderUnknown(`no state from the dashboard's server (${error.message})`);
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

refreshPage();
