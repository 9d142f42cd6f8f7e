#pragma once
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <string>
namespace quorumfs {
inline long knob(const char* n, long d) {
  const char* v = getenv(n);
  return v ? atol(v) : d;
}
inline thread_local long g_pending = 0;
struct Trace {
  std::map<std::string, std::pair<double, long>> m;
  std::chrono::steady_clock::time_point next;
  void add(const char* n, double v) {
    static const bool on = knob("TR", 0);
    if (!on) return;
    auto& e = m[n];
    e.first += v;
    ++e.second;
    auto now = std::chrono::steady_clock::now();
    if (now > next) {
      next = now + std::chrono::milliseconds(400);
      FILE* f = fopen("/dev/shm/mount/trace", "a");
      for (auto& [k, x] : m) fprintf(f, "%s=%.0f(%ld) ", k.c_str(), x.first / x.second, x.second);
      fprintf(f, "\n");
      fclose(f);
      m.clear();
    }
  }
  void add(const char* n, std::chrono::nanoseconds d) { add(n, d.count() / 1000.0); }
};
inline thread_local Trace g_trace;
}  // namespace quorumfs
