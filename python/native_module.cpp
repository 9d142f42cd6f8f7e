// quorumfs._native: the C++ library with bytes for paths. Every call that can block releases the
// GIL.
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <algorithm>

#include "quorumfs/file_system.h"

namespace quorumfs::api {
namespace {

namespace py = pybind11;
using ReleaseGil = py::call_guard<py::gil_scoped_release>;

// Exports the memory of a contiguous bytes-like object, which cannot be resized meanwhile.
class ExportedBuffer {
 public:
  ExportedBuffer(const py::object& object, int flags) {
    if (PyObject_GetBuffer(object.ptr(), &view_, flags) != 0) throw py::error_already_set();
  }
  ExportedBuffer(const ExportedBuffer&) = delete;
  ~ExportedBuffer() { PyBuffer_Release(&view_); }

  char* get_data() const { return static_cast<char*>(view_.buf); }
  size_t get_size() const { return view_.len; }
  std::string_view get_view() const { return {get_data(), get_size()}; }

 private:
  Py_buffer view_{};
};

void translate_error(std::exception_ptr exception) try {
  std::rethrow_exception(std::move(exception));
} catch (const Error& error) {
  const py::object python_error =
      py::module_::import("quorumfs.errors")
          .attr("create_error")(error.code().value(), error.get_name(), py::bytes(error.what()));
  PyErr_SetObject(py::type::handle_of(python_error).ptr(), python_error.ptr());
}

py::bytes read_bytes(const File& file, uint64_t offset, size_t length) {
  length = std::min(length, kMaxTransferBytes);
  py::bytes result(nullptr, length);
  char* const destination = PyBytes_AS_STRING(result.ptr());
  {
    const py::gil_scoped_release release;
    length = file.read(offset, destination, length);
  }
  PyObject* resized = result.release().ptr();
  if (_PyBytes_Resize(&resized, static_cast<Py_ssize_t>(length)) != 0)
    throw py::error_already_set();
  return py::reinterpret_steal<py::bytes>(resized);
}

void bind_file(py::module_& module) {
  py::class_<File>(module, "File")
      .def("write",
           [](const File& file, uint64_t offset, const py::object& data) {
             const ExportedBuffer buffer(data, PyBUF_SIMPLE);
             const py::gil_scoped_release release;
             file.write(offset, buffer.get_view());
           })
      .def("append",
           [](const File& file, const py::object& data) {
             const ExportedBuffer buffer(data, PyBUF_SIMPLE);
             const py::gil_scoped_release release;
             return file.append(buffer.get_view());
           })
      .def("read", read_bytes)
      .def("read_into",
           [](const File& file, uint64_t offset, const py::object& destination) {
             const ExportedBuffer buffer(destination, PyBUF_WRITABLE);
             const py::gil_scoped_release release;
             return file.read(offset, buffer.get_data(), buffer.get_size());
           })
      .def("truncate", &File::truncate, ReleaseGil())
      .def("get_status", &File::get_status, ReleaseGil());
}

void bind_file_system(py::module_& module) {
  py::class_<FileSystem>(module, "FileSystem")
      .def(py::init(
          [](const std::string& config_path, const std::map<std::string, std::string>& overrides) {
            const py::gil_scoped_release release;
            return FileSystem(config_path, overrides);
          }))
      .def("open_file", &FileSystem::open_file, ReleaseGil())
      .def("create_file", &FileSystem::create_file, ReleaseGil())
      .def("remove_file", &FileSystem::remove_file, ReleaseGil())
      .def("rename", &FileSystem::rename, ReleaseGil())
      .def("get_status", &FileSystem::get_status, ReleaseGil())
      .def("set_permissions", &FileSystem::set_permissions, ReleaseGil())
      .def("create_directory", &FileSystem::create_directory, ReleaseGil())
      .def("create_directories", &FileSystem::create_directories, ReleaseGil())
      .def("remove_directory", &FileSystem::remove_directory, ReleaseGil())
      .def("list_directory", &FileSystem::list_directory, ReleaseGil())
      .def("create_symlink", &FileSystem::create_symlink, ReleaseGil())
      .def("create_hard_link", &FileSystem::create_hard_link, ReleaseGil())
      .def("read_symlink", [](const FileSystem& file_system, const std::string& path) {
        std::string target;
        {
          const py::gil_scoped_release release;
          target = file_system.read_symlink(path);
        }
        return py::bytes(target);
      });
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  py::register_exception_translator(translate_error);
  module.attr("MAX_TRANSFER_BYTES") = kMaxTransferBytes;
  py::enum_<IfExists>(module, "IfExists")
      .value("FAIL", IfExists::kFail)
      .value("OPEN", IfExists::kOpen)
      .value("TRUNCATE", IfExists::kTruncate)
      .value("RECREATE", IfExists::kRecreate);
  py::class_<FileStatus>(module, "FileStatus")
      .def_readonly("inode", &FileStatus::inode)
      .def_readonly("generation", &FileStatus::generation)
      .def_readonly("mode", &FileStatus::mode)
      .def_readonly("uid", &FileStatus::uid)
      .def_readonly("gid", &FileStatus::gid)
      .def_readonly("link_count", &FileStatus::link_count)
      .def_readonly("size", &FileStatus::size)
      .def_readonly("mtime_ns", &FileStatus::mtime_ns)
      .def_readonly("ctime_ns", &FileStatus::ctime_ns)
      .def("__repr__", [](const FileStatus& status) {
        return py::str("FileStatus(inode={}, generation={}, mode={:#o}, size={})")
            .format(status.inode, status.generation, status.mode, status.size);
      });
  py::class_<DirectoryEntry>(module, "DirectoryEntry")
      .def_property_readonly("name",
                             [](const DirectoryEntry& entry) { return py::bytes(entry.name); });
  bind_file(module);
  bind_file_system(module);
}

}  // namespace quorumfs::api
