# Runs the stages of .ci/run concurrently. The caller sets log_directory to an empty directory.

stage_names=()
# An interrupted run ends its stages.
trap 'kill $(jobs -pr) 2>/dev/null || true' EXIT

# Usage: start_stage NAME normal|idle "EARLIER_NAME..." COMMAND...
# Runs COMMAND in a new session, once the earlier stages have ended with any status.
# An idle stage gets only the processor time that the normal ones leave.
start_stage() {
  local name=$1 priority=$2 earlier_names=$3
  shift 3
  # With sched_autogroup, the kernel first divides the time between sessions, by their own priority.
  [ "$priority" = normal ] || set -- chrt --idle 0 sh -ec \
    '[ ! -e /proc/self/autogroup ] || until echo 19 >/proc/self/autogroup; do sleep 0.1; done
     exec "$@"' sh "$@"
  stage_names+=("$name")
  : >"$log_directory/$name.log"
  (
    for earlier_name in $earlier_names; do wait_for_stage "$earlier_name"; done
    start_seconds=$SECONDS status=0
    # The shell makes its background jobs ignore SIGINT and SIGQUIT, which tests would inherit.
    env --default-signal=INT,QUIT setsid "$@" >>"$log_directory/$name.log" 2>&1 &
    trap 'kill -- -$!' TERM
    wait $! || status=$?
    echo "$status $start_seconds $SECONDS" >"$log_directory/$name.result"
  ) &
}

wait_for_stage() {
  until [ -s "$log_directory/$1.result" ]; do sleep 0.2; done
}

format_duration() {
  printf '%d:%02d' $(($1 / 60)) $(($1 % 60))
}

# Prints each stage's output while it runs, in the order of the calls of start_stage. Then repeats
# the end of each failed one, and prints the durations. Fails if any stage has failed.
finish_stages() {
  local name status start_seconds end_seconds summary="" failed_names=()
  for name in "${stage_names[@]}"; do
    echo "==== Stage $name"
    wait_for_stage "$name" &
    tail --lines=+1 --follow --sleep-interval=0.2 --pid=$! "$log_directory/$name.log"
    read -r status start_seconds end_seconds <"$log_directory/$name.result"
    [ "$status" = 0 ] || failed_names+=("$name")
    printf -v summary '%s%-18s %6s %9s %7s\n' "$summary" "$name" \
      "$(format_duration "$start_seconds")" "$(format_duration $((end_seconds - start_seconds)))" \
      "$status"
  done
  for name in "${failed_names[@]}"; do
    echo "==== End of the failed stage $name"
    tail --lines=40 "$log_directory/$name.log"
  done
  printf '==== Summary\n%-18s %6s %9s %7s\n%s' Stage Start Duration Status "$summary"
  echo "Total: $(format_duration $SECONDS). Failed stages: ${failed_names[*]:-none}"
  [ ${#failed_names[@]} = 0 ]
}
