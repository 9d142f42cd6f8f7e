// What native calls need to block without the GIL.
#pragma once

#include <pybind11/pybind11.h>
#include <unistd.h>

#include <string_view>

namespace quorumfs::api {

// Like pybind11::gil_scoped_release, but safe in a daemon thread.
class GilRelease {
 public:
  GilRelease() : state_(PyEval_SaveThread()) {}
  GilRelease(const GilRelease&) = delete;
  ~GilRelease() {
    try {
      PyEval_RestoreThread(state_);
    } catch (...) {
      // A finalizing interpreter ends the thread with pthread_exit(). Unwinding further would abort
      // the process, so the thread waits for its end.
      while (true) pause();
    }
  }

 private:
  PyThreadState* state_;
};

// Exports the memory of a contiguous bytes-like object, which cannot be resized meanwhile.
class ExportedBuffer {
 public:
  ExportedBuffer(const pybind11::object& object, int flags) {
    if (PyObject_GetBuffer(object.ptr(), &view_, flags) != 0) throw pybind11::error_already_set();
  }
  ExportedBuffer(const ExportedBuffer&) = delete;
  ~ExportedBuffer() { PyBuffer_Release(&view_); }

  char* get_data() const { return static_cast<char*>(view_.buf); }
  size_t get_size() const { return view_.len; }
  std::string_view get_view() const { return {get_data(), get_size()}; }

 private:
  Py_buffer view_{};
};

// Returns the first `read(destination)` of `capacity` new bytes. `read` runs without the GIL.
template <typename Read>
pybind11::bytes read_new_bytes(size_t capacity, Read read) {
  // The constructor of pybind11::bytes would replace a MemoryError with a RuntimeError.
  auto result = pybind11::reinterpret_steal<pybind11::bytes>(
      PyBytes_FromStringAndSize(nullptr, static_cast<Py_ssize_t>(capacity)));
  if (!result) throw pybind11::error_already_set();
  char* const destination = PyBytes_AS_STRING(result.ptr());
  size_t length = 0;
  {
    const GilRelease release;
    length = read(destination);
  }
  PyObject* resized = result.release().ptr();
  if (_PyBytes_Resize(&resized, static_cast<Py_ssize_t>(length)) != 0)
    throw pybind11::error_already_set();
  return pybind11::reinterpret_steal<pybind11::bytes>(resized);
}

}  // namespace quorumfs::api
