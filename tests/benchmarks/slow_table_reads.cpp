// A library for LD_PRELOAD that models a machine whose page cache holds none of RocksDB's table
// files. Each read of one takes the number of microseconds in the file $TABLE_READ_DELAY_FILE.
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <thread>

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pread(int descriptor, void* buffer, size_t length, off_t offset) {
  static const char* const delay_path = std::getenv("TABLE_READ_DELAY_FILE");
  std::error_code error;
  const auto path =
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), error);
  if (int64_t delay_us = 0; delay_path != nullptr && path.extension() == ".sst" &&
                            std::ifstream(delay_path) >> delay_us) {
    ::prctl(PR_SET_TIMERSLACK, 1);
    std::this_thread::sleep_for(std::chrono::microseconds(delay_us));
  }
  return ::syscall(SYS_pread64, descriptor, buffer, length, offset);
}

extern "C" int mincore(void*, size_t length, unsigned char* page_flags) {
  std::fill_n(page_flags, (length + ::getpagesize() - 1) / ::getpagesize(), 0);
  return 0;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
