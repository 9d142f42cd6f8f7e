#include "fuse/caller/compat_system_calls.h"

#include <sys/syscall.h>

#include "fuse/caller/path_calls.h"
#include "fuse/caller/thread_files.h"

namespace quorumfs {

// The first word is a small type in a 64-bit program, and a type and its value in a 32-bit one.
// Unlike the executable, this file cannot be on the mount.
bool is_32_bit_program(pid_t thread_id) {
  uint64_t first_word = 0;
  read_thread_file(thread_id, "auxv").copy(reinterpret_cast<char*>(&first_word), sizeof first_word);
  return first_word > UINT32_MAX;
}

SystemCall translate_32_bit_call(SystemCall call) {
#ifdef __x86_64__
  // <asm/unistd_32.h> defines the same names as the native header.
  constexpr auto kNativeNumbers =
      std::to_array<std::pair<long, long>>({{3, SYS_read},
                                            {4, SYS_write},
                                            {5, SYS_open},
                                            {8, SYS_creat},
                                            {9, SYS_link},
                                            {14, SYS_mknod},
                                            {15, SYS_chmod},
                                            {16, SYS_lchown},
                                            {30, SYS_utime},
                                            {38, SYS_rename},
                                            {39, SYS_mkdir},
                                            {55, SYS_fcntl},
                                            {83, SYS_symlink},
                                            {92, SYS_truncate},
                                            {94, SYS_fchmod},
                                            {108, SYS_fstat},
                                            {145, SYS_readv},
                                            {146, SYS_writev},
                                            {180, SYS_pread64},
                                            {181, SYS_pwrite64},
                                            {182, SYS_chown},
                                            {187, SYS_sendfile},
                                            {193, SYS_truncate},
                                            {197, SYS_fstat},
                                            {198, SYS_lchown},
                                            {212, SYS_chown},
                                            {221, SYS_fcntl},
                                            {225, SYS_readahead},
                                            {226, SYS_setxattr},
                                            {227, SYS_lsetxattr},
                                            {229, SYS_getxattr},
                                            {230, SYS_lgetxattr},
                                            {232, SYS_listxattr},
                                            {233, SYS_llistxattr},
                                            {235, SYS_removexattr},
                                            {236, SYS_lremovexattr},
                                            {237, SYS_fremovexattr},
                                            {239, SYS_sendfile},
                                            {247, SYS_io_getevents},
                                            {248, SYS_io_submit},
                                            {250, SYS_fadvise64},
                                            {271, SYS_utimes},
                                            {272, SYS_fadvise64},
                                            {295, SYS_openat},
                                            {296, SYS_mkdirat},
                                            {297, SYS_mknodat},
                                            {298, SYS_fchownat},
                                            {299, SYS_futimesat},
                                            {300, SYS_newfstatat},
                                            {302, SYS_renameat},
                                            {303, SYS_linkat},
                                            {304, SYS_symlinkat},
                                            {306, SYS_fchmodat},
                                            {313, SYS_splice},
                                            {320, SYS_utimensat},
                                            {324, SYS_fallocate},
                                            {333, SYS_preadv},
                                            {334, SYS_pwritev},
                                            {342, SYS_open_by_handle_at},
                                            {353, SYS_renameat2},
                                            {361, SYS_bind},
                                            {377, SYS_copy_file_range},
                                            {378, SYS_preadv2},
                                            {379, SYS_pwritev2},
                                            {383, SYS_statx},
                                            {412, SYS_utimensat},
                                            {426, SYS_io_uring_enter},
                                            {437, SYS_openat2},
                                            {452, kFchmodat2Number},
                                            {463, kSetxattratNumber},
                                            {464, kGetxattratNumber},
                                            {465, kListxattratNumber},
                                            {466, kRemovexattratNumber}});
  const auto found = std::ranges::find(kNativeNumbers, call.number, &std::pair<long, long>::first);
  call.number = found == kNativeNumbers.end() ? SystemCall::kOther : found->second;
  call.is_32_bit = true;
  for (uint64_t& argument : call.arguments) argument &= UINT32_MAX;
  constexpr std::array kCallsWithOffset{SYS_pread64,  SYS_preadv,  SYS_preadv2,
                                        SYS_pwrite64, SYS_pwritev, SYS_pwritev2};
  if (std::ranges::count(kCallsWithOffset, call.number) > 0) {
    call.arguments[3] |= call.arguments[4] << 32;
  }
  return call;
#else
  return {.thread_id = call.thread_id};
#endif
}

}  // namespace quorumfs
