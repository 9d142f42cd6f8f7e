// The floor for a durable write on the given machines, with the night's sizes and open-loop
// arrivals: 14 shards, 12 durable responses, and then a commit that is durable on 5 nodes. It has
// no coding, checksums, encryption, index or files, and stores nothing that could be read.
#include <CLI/CLI.hpp>
#include <iostream>

#include "load.h"
#include "node.h"

int main(int argc, char** argv) {
  using namespace quorumfs::night_floor;
  CLI::App app("The least latency of the night's writes");
  app.require_subcommand(1);
  app.option_defaults()->always_capture_default();

  NodeOptions node_options;
  CLI::App& node = *app.add_subcommand("node", "Run a storage node, follower or leader");
  node.add_option("--listen", node_options.address, "HOST:PORT")->required();
  node.add_option("--journal", node_options.journal_path, "A file to overwrite")->required();
  node.add_option("--journal-mib", node_options.journal_mib)->check(CLI::Range(1, 65'536));
  node.add_option("--followers", node_options.followers, "HOST:PORT of a leader's followers")
      ->expected(5);

  LoadOptions load_options;
  CLI::App& load = *app.add_subcommand("load", "Generate writes, and print their latencies");
  load.add_option("--storage", load_options.storage_nodes, "HOST:PORT of each storage node")
      ->required()
      ->expected(kShardCount, CLI::detail::expected_max_vector_size);
  load.add_option("--leaders", load_options.leaders, "HOST:PORT of each leader")->required();
  load.add_option("--threads", load_options.thread_count)->check(CLI::Range(1, 1024));
  load.add_option("--clients", load_options.client_count)->check(CLI::Range(1, 100'000));
  load.add_option("--rate", load_options.rate, "Writes per second")->check(CLI::PositiveNumber);
  load.add_option("--warmup", load_options.warmup_seconds)->check(CLI::NonNegativeNumber);
  load.add_option("--duration", load_options.duration_seconds)->check(CLI::PositiveNumber);
  load.add_option("--max-datagram-bytes", load_options.max_datagram_bytes)
      ->check(CLI::Range(0, 65'000));
  load.add_flag("--wait-for-start", load_options.waits_for_start,
                "Print 'ready', and read the Unix time of the warm-up from standard input");
  CLI11_PARSE(app, argc, argv);

  if (node) run_node(node_options);
  std::cout << run_load(load_options) << '\n';
}
