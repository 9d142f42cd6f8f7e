// The kinds of files that a night writes, and their proportions.
#pragma once

#include <array>
#include <cstdint>
#include <random>

namespace quorumfs::bench {

struct FileKind {
  const char* extension;
  double share_of_writes;
  uint32_t min_record_bytes;
  uint32_t max_record_bytes;
  // Writes per arrival.
  uint32_t min_write_count;
  uint32_t max_write_count;

  constexpr double get_arrivals_per_write() const {
    return share_of_writes * 2 / (min_write_count + max_write_count);
  }
};

inline constexpr FileKind kLog{"log", 0.70, 100, 1'100, 1, 1};
inline constexpr FileKind kCache{"cache", 0.27, 4'000, 33'000, 4, 16};
inline constexpr FileKind kFrame{"exr", 0.03, 128'000, 384'000, 2, 6};
inline constexpr std::array kFileKinds{&kLog, &kCache, &kFrame};
inline constexpr double kArrivalsPerWrite = kLog.get_arrivals_per_write() +
                                            kCache.get_arrivals_per_write() +
                                            kFrame.get_arrivals_per_write();

// One log append, or one whole file.
struct Arrival {
  const FileKind* kind;
  uint32_t write_count;
};

inline Arrival draw_arrival(std::mt19937_64& random_engine) {
  double weight = std::uniform_real_distribution<double>(0, kArrivalsPerWrite)(random_engine);
  size_t index = 0;
  for (; index + 1 < kFileKinds.size(); ++index) {
    weight -= kFileKinds[index]->get_arrivals_per_write();
    if (weight < 0) break;
  }
  const FileKind* kind = kFileKinds[index];
  return {kind, std::uniform_int_distribution(kind->min_write_count,
                                              kind->max_write_count)(random_engine)};
}

}  // namespace quorumfs::bench
