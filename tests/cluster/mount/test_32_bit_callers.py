"""Writes by a 32-bit x86 program, whose system calls have other numbers and layouts."""

import os
import subprocess

import pytest

from mount_support import open_descriptor
from test_large_writes import LENGTH, count_torn_files

# Reads the letter of a call and a byte value from standard input, and writes LENGTH such bytes to
# standard output. It needs no 32-bit C library.
SOURCE = r"""
#include <asm/unistd_32.h>
#include <linux/aio_abi.h>

static char data[LENGTH];

static long call_kernel(long number, long a, long b, long c, long d, long e, long f) {
  static volatile long sixth_argument;
  sixth_argument = f;
  asm volatile("push %%ebp; mov %6, %%ebp; int $0x80; pop %%ebp" : "+a"(number)
               : "b"(a), "c"(b), "d"(c), "S"(d), "D"(e), "m"(sixth_argument) : "memory");
  return number;
}

static long write_data(char call) {
  long buffers[] = {(long)data, 7, (long)data + 7, LENGTH - 7};
  if (call == 'w') return call_kernel(__NR_write, 1, (long)data, LENGTH, 0, 0, 0);
  if (call == 'v') return call_kernel(__NR_pwritev2, 1, (long)buffers, 2, -1, -1, RWF_APPEND);
  aio_context_t context = 0;
  struct iocb block = {.aio_lio_opcode = IOCB_CMD_PWRITEV, .aio_fildes = 1, .aio_nbytes = 2,
                       .aio_buf = (unsigned long)buffers, .aio_rw_flags = RWF_APPEND};
  struct iocb* blocks[] = {&block, &block};
  struct io_event event = {};
  call_kernel(__NR_io_setup, 1, (long)&context, 0, 0, 0, 0);
  call_kernel(__NR_io_submit, context, 1, (long)blocks, 0, 0, 0);
  call_kernel(__NR_io_getevents, context, 1, 1, (long)&event, 0, 0);
  return event.res;
}

void _start(void) {
  char command[2];
  call_kernel(__NR_read, 0, (long)command, 2, 0, 0, 0);
  for (long i = 0; i < LENGTH; ++i) data[i] = command[1];
  call_kernel(__NR_exit, command[0] != 'n' && write_data(command[0]) != LENGTH, 0, 0, 0, 0, 0);
}
"""


@pytest.fixture
def run_program(tmp_path):
    if os.uname().machine != "x86_64":
        pytest.skip("the program is for x86")
    path = tmp_path / "program"
    subprocess.run([
        "cc", "-m32", "-nostdlib", "-static", "-fno-pie", "-fno-stack-protector",
        "-idirafter", "/usr/include/x86_64-linux-gnu", f"-DLENGTH={LENGTH}", "-xc", "-", "-o", path,
    ], input=SOURCE.encode(), check=True, timeout=120)

    def run_command(command, descriptor):
        subprocess.run([path], input=command, stdout=descriptor, check=True, timeout=60)

    try:
        run_command(b"n.", subprocess.DEVNULL)
    except OSError as error:
        pytest.skip(f"the kernel runs no 32-bit program: {error}")
    return run_command


@pytest.mark.parametrize("call", [b"v", b"a"], ids=["pwritev2", "io_submit"])
def test_rwf_append_follows_the_append_of_another_mount(shared_directories, run_program, call):
    first_path, second_path = (directory / "file" for directory in shared_directories)
    with open_descriptor(first_path, os.O_WRONLY | os.O_CREAT) as descriptor:
        second_path.write_bytes(b"second")
        run_program(call + b"x", descriptor)
    contents = second_path.read_bytes()
    assert (contents.rstrip(b"x"), len(contents)) == (b"second", 6 + LENGTH)


def test_large_appends_of_two_mounts_are_not_torn(shared_directories, run_program):
    def write_data(descriptor, data, _):
        run_program(b"w" + data[:1], descriptor)
        return len(data)

    assert count_torn_files(shared_directories, write_data, LENGTH, os.O_APPEND) == 0
