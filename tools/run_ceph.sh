#!/usr/bin/env bash
# Run CephFS with a k=10 m=4 erasure-coded data pool on 127.0.0.1. Requires root.
# Mounts: DIR/mnt0, DIR/mnt1. Process IDs: DIR/run/osd.N.pid. CLI: ceph -c DIR/ceph.conf.
# Environment: OSD_SIZE_MIB (default 1792), MON_PORT (default 3300).
set -euo pipefail

usage='run_ceph.sh up DIR [OSD_COUNT] | run_ceph.sh down DIR'
osd_size_mib=${OSD_SIZE_MIB:-1792}
monitor_address="[v2:127.0.0.1:${MON_PORT:-3300}]"

exit_with_error() {
    echo "error: $*" >&2
    exit 1
}

# wait_until TIMEOUT_SECONDS COMMAND...: poll until COMMAND exits with status 0.
wait_until() {
    local timeout_seconds=$1 deadline=$((SECONDS + $1))
    shift
    until "$@" >/dev/null 2>&1; do
        ((SECONDS < deadline)) || exit_with_error "'$*' did not succeed within ${timeout_seconds} s"
        sleep 0.2
    done
}

create_cluster_directory() {
    [[ -z $(ls -A "$cluster_directory" 2>/dev/null) ]] ||
        exit_with_error "DIR=$cluster_directory is not empty"
    mkdir -p "$cluster_directory"/{data,log,run}
    touch "$cluster_directory/.peer-cluster"
}

# start_process NAME COMMAND...: run COMMAND in the background and write DIR/run/NAME.pid.
start_process() {
    local name=$1
    shift
    setsid "$@" </dev/null >"$cluster_directory/log/$name.out" 2>&1 &
    echo $! >"$cluster_directory/run/$name.pid"
}

# The command line check excludes zombie processes and reused process IDs.
is_cluster_process() {
    grep -qaF "$cluster_directory/" "/proc/$1/cmdline" 2>/dev/null
}

has_process_exited() {
    ! is_cluster_process "$1"
}

# Unmount the clients, terminate the processes in DIR/run/*.pid and delete DIR.
destroy_cluster() {
    [[ -e $cluster_directory/.peer-cluster ]] ||
        exit_with_error "DIR=$cluster_directory was not created by 'up'"
    local mount_point pid pids
    for mount_point in "$cluster_directory"/mnt{0,1}; do
        if grep -qF " $mount_point " /proc/mounts; then
            umount --lazy --no-canonicalize "$mount_point"
        fi
    done
    pids=$(cat "$cluster_directory"/run/*.pid 2>/dev/null || true)
    for pid in $pids; do
        if is_cluster_process "$pid"; then kill -KILL "$pid" 2>/dev/null || true; fi
    done
    for pid in $pids; do
        wait_until 30 has_process_exited "$pid"
    done
    rm -rf --one-file-system "$cluster_directory"
}

write_configuration() {
    cat >"$CEPH_CONF" <<EOF
[global]
fsid = $1
mon_host = $monitor_address
public_addr = 127.0.0.1
cluster_addr = 127.0.0.1
ms_bind_msgr1 = false
auth_cluster_required = none
auth_service_required = none
auth_client_required = none
run_dir = $cluster_directory/run
crash_dir = $cluster_directory/log
log_file = $cluster_directory/log/\$name.log
mon_cluster_log_file = $cluster_directory/log/cluster.log
mon_data = $cluster_directory/data/\$name
mgr_data = $cluster_directory/data/\$name
mds_data = $cluster_directory/data/\$name
osd_data = $cluster_directory/data/\$name
mon_data_avail_warn = 5
mgr_initial_modules = iostat
osd_crush_chooseleaf_type = 0
osd_pool_default_pg_autoscale_mode = off
osd_objectstore = bluestore
# Virtual disks often report rotational=1, which would select the HDD defaults.
bluestore_debug_enforce_settings = ssd
osd_op_num_shards = 8
osd_op_num_threads_per_shard = 2
# Disable the in-memory debug log on the I/O path.
debug_ms = 0/0
debug_osd = 0/0
debug_bluestore = 0/0
debug_bluefs = 0/0
debug_bdev = 0/0
debug_rocksdb = 0/0
debug_mds = 0/0
debug_client = 0/0
debug_objectcacher = 0/0
EOF
}

start_osd() {
    local osd_id=$1 osd_uuid=$2 osd_directory=$cluster_directory/data/osd.$1
    mkdir "$osd_directory"
    # Prewrite the block file so that OSD writes do not allocate extents in the host file system.
    dd if=/dev/zero of="$osd_directory/block" bs=1M count="$osd_size_mib" oflag=direct conv=fsync status=none
    ceph-osd -c "$CEPH_CONF" -i "$osd_id" --mkfs --osd-uuid "$osd_uuid" \
        >"$cluster_directory/log/osd.$osd_id.mkfs" 2>&1
    start_process "osd.$osd_id" ceph-osd -c "$CEPH_CONF" -f -i "$osd_id"
}

are_osds_up() {
    ceph osd stat -f json | jq -e ".num_up_osds == $1"
}

are_placement_groups_clean() {
    ceph pg stat -f json | jq -e '.pg_summary | .num_pgs >= 192 and
        all(.num_pg_by_state[]; .name == "active+clean")'
}

is_mds_active() {
    ceph mds stat | grep -q up:active
}

create_file_system() {
    ceph osd erasure-code-profile set ec_10_4 plugin=isa k=10 m=4 crush-failure-domain=osd
    ceph osd pool create cephfs_metadata 32
    ceph osd pool create cephfs_default 32
    ceph osd pool create cephfs_ec 128 128 erasure ec_10_4
    ceph osd pool set cephfs_ec allow_ec_overwrites true
    # The replicated default data pool holds only backtraces; file data goes to cephfs_ec.
    ceph fs new cephfs cephfs_metadata cephfs_default
    ceph fs add_data_pool cephfs cephfs_ec
    ceph osd set noscrub
    ceph osd set nodeep-scrub
    ceph balancer off
}

create_cluster() {
    local osd_count=${1:-14} fsid osd_index osd_id osd_uuid pid mount_index setup_pids=()
    [[ $osd_count =~ ^[1-9][0-9]*$ ]] && ((osd_count >= 14)) ||
        exit_with_error "OSD_COUNT=$osd_count must be an integer >= 14"
    hash ceph ceph-mon ceph-mgr ceph-osd ceph-mds ceph-fuse setfattr jq ||
        exit_with_error "run tools/install_packages.sh tools/benchmark_packages.txt"
    create_cluster_directory
    mkdir "$cluster_directory"/{mnt0,mnt1,data/mgr.a,data/mds.a}
    export CEPH_CONF=$cluster_directory/ceph.conf
    fsid=$(</proc/sys/kernel/random/uuid)
    write_configuration "$fsid"

    monmaptool --create --fsid "$fsid" --addv a "$monitor_address" "$cluster_directory/monmap" >/dev/null
    ceph-mon -c "$CEPH_CONF" --mkfs -i a --monmap "$cluster_directory/monmap"
    start_process mon.a ceph-mon -c "$CEPH_CONF" -f -i a
    wait_until 60 ceph --connect-timeout 5 mon stat
    start_process mgr.a ceph-mgr -c "$CEPH_CONF" -f -i a

    for ((osd_index = 0; osd_index < osd_count; osd_index++)); do
        osd_uuid=$(</proc/sys/kernel/random/uuid)
        osd_id=$(ceph osd new "$osd_uuid")
        start_osd "$osd_id" "$osd_uuid" &
        setup_pids+=($!)
    done
    for pid in "${setup_pids[@]}"; do
        wait "$pid" || exit_with_error "OSD creation failed; see $cluster_directory/log/osd.*.mkfs"
    done
    wait_until 120 are_osds_up "$osd_count"

    create_file_system
    start_process mds.a ceph-mds -c "$CEPH_CONF" -f -i a
    wait_until 120 are_placement_groups_clean
    wait_until 60 is_mds_active

    for mount_index in 0 1; do
        start_process "client.$mount_index" ceph-fuse -c "$CEPH_CONF" -f "$cluster_directory/mnt$mount_index"
        wait_until 60 mountpoint -q "$cluster_directory/mnt$mount_index"
    done
    setfattr -n ceph.dir.layout.pool -v cephfs_ec "$cluster_directory/mnt0"
    echo "CephFS is mounted at $cluster_directory/mnt0 and $cluster_directory/mnt1"
}

(($# >= 2)) || exit_with_error "usage: $usage"
cluster_directory=$(realpath -m "$2")
case $1 in
    up) create_cluster "${@:3}" ;;
    down) destroy_cluster ;;
    *) exit_with_error "usage: $usage" ;;
esac
