#include "metadata/sessions/holder_timers.h"

#include "protocol/claim_timing.h"

namespace quorumfs {
namespace {

// Each leader gives a holder this long to find it. A shorter silence is not recorded either.
constexpr Duration kMinSilence = kClaimReconnectionMargin;
// Bounds the partition's header. Further holders are listed once these have expired.
constexpr int kMaxListedHolderCount = 128;

}  // namespace

HolderTimers::HolderTimers(const SilentHolderList& recorded_holders,
                           std::function<TimePoint(uint64_t)> get_renewal_time)
    : get_renewal_time_(std::move(get_renewal_time)) {
  for (const proto::SilentHolder& holder : recorded_holders)
    timers_[holder.holder_id()].inherited_silence = holder.silence_ms() * 1ms;
}

void HolderTimers::restart_timers() {
  for (auto& [holder_id, timer] : timers_) timer.start_time = TimePoint::max();
}

std::pair<Duration, Duration> HolderTimers::get_silences(uint64_t holder_id,
                                                         const Timer& timer) const {
  const TimePoint renewal_time = get_renewal_time_(holder_id);
  return {renewal_time == TimePoint() ? timer.inherited_silence : Duration(0),
          now_ - std::min(now_, std::max(timer.start_time, renewal_time))};
}

bool HolderTimers::is_expired(uint64_t holder_id, Duration timeout) const {
  const auto timer = timers_.find(holder_id);
  if (timer == timers_.end()) return false;
  const auto [inherited_silence, silence] = get_silences(holder_id, timer->second);
  return silence > timeout || (silence >= kMinSilence && inherited_silence + silence > timeout);
}

HolderTimers::SilentHolderList HolderTimers::list_silent_holders() const {
  SilentHolderList holders;
  for (const auto& [holder_id, timer] : timers_) {
    const auto [inherited_silence, silence] = get_silences(holder_id, timer);
    if (inherited_silence + silence < kMinSilence) continue;
    proto::SilentHolder& holder = *holders.Add();
    holder.set_holder_id(holder_id);
    holder.set_silence_ms((inherited_silence + silence) / 1ms);
    if (holders.size() == kMaxListedHolderCount) break;
  }
  return holders;
}

}  // namespace quorumfs
