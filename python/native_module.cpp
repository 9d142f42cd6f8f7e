// quorumfs._native: the C++ library with bytes for paths. Every call that can block releases the
// GIL.
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <algorithm>

#include "file_cursor.h"
#include "interpreter_access.h"
#include "quorumfs/file_system.h"

namespace quorumfs::api {
namespace {

namespace py = pybind11;
using ReleaseGil = py::call_guard<GilRelease>;

void translate_error(std::exception_ptr exception) try {
  std::rethrow_exception(std::move(exception));
} catch (const Error& error) {
  const py::object python_error =
      py::module_::import("quorumfs.errors")
          .attr("create_error")(error.code().value(), error.get_name(), py::bytes(error.what()));
  PyErr_SetObject(py::type::handle_of(python_error).ptr(), python_error.ptr());
} catch (const PartialWrite& write) {
  const py::object python_error =
      py::module_::import("quorumfs.errors")
          .attr("create_partial_write_error")(write.written_bytes, py::bytes(write.cause.what()));
  PyErr_SetObject(py::type::handle_of(python_error).ptr(), python_error.ptr());
}

py::bytes read_bytes(const File& file, uint64_t offset, size_t length) {
  length = std::min(length, kMaxTransferBytes);
  return read_new_bytes(length,
                        [&](char* destination) { return file.read(offset, destination, length); });
}

// Defines a function that becomes a method when it is assigned in the class quorumfs.File.
template <typename Value, typename... Arguments, typename... Annotations>
void define_file_method(py::module_& module, const char* name,
                        Value (FileCursor::*method)(Arguments...), Annotations... annotations) {
  const py::cpp_function function(
      [method](const py::object& file, Arguments... arguments) {
        return (file.attr("_cursor").cast<FileCursor&>().*method)(arguments...);
      },
      py::name(name), annotations...);
  module.attr(name) = py::reinterpret_steal<py::object>(PyInstanceMethod_New(function.ptr()));
}

void bind_file(py::module_& module) {
  py::class_<File>(module, "File")
      .def("write",
           [](const File& file, uint64_t offset, const py::object& data) {
             const ExportedBuffer buffer(data, PyBUF_SIMPLE);
             const GilRelease release;
             file.write(offset, buffer.get_view());
           })
      .def("append",
           [](const File& file, const py::object& data) {
             const ExportedBuffer buffer(data, PyBUF_SIMPLE);
             const GilRelease release;
             return file.append(buffer.get_view());
           })
      .def("read", read_bytes)
      .def("truncate", &File::truncate, ReleaseGil())
      .def("get_status", &File::get_status, ReleaseGil());
  py::class_<FileCursor>(module, "FileCursor")
      .def(py::init<File, std::string>())
      .def("is_readable", &FileCursor::is_readable)
      .def("is_writable", &FileCursor::is_writable)
      .def("get_file", &FileCursor::get_file)
      .def("get_readable_file", &FileCursor::get_readable_file)
      .def("get_writable_file", &FileCursor::get_writable_file)
      .def("close_file", &FileCursor::close_file)
      .def("read_bytes", &FileCursor::read_bytes)
      .def("get_position", &FileCursor::get_position)
      .def("advance_position", &FileCursor::advance_position);
  define_file_method(module, "write_data", &FileCursor::write_data);
  define_file_method(module, "read_into", &FileCursor::read_into);
  define_file_method(module, "seek_position", &FileCursor::seek_position, py::arg("file"),
                     py::arg("offset"), py::arg("whence") = SEEK_SET);
}

py::object decode_name(const std::string& name) {
  return py::module_::import("os").attr("fsdecode")(py::bytes(name));
}

py::list decode_names(const std::vector<std::string>& names) {
  py::list list;
  for (const std::string& name : names) list.append(decode_name(name));
  return list;
}

py::list list_snapshot_directory(const FileSystem& file_system, const std::string& volume,
                                 const std::string& name, const std::string& path) {
  return decode_names([&] {
    const GilRelease release;
    return file_system.list_snapshot_directory(volume, name, path);
  }());
}

py::bytes read_snapshot_file(const FileSystem& file_system, const std::string& volume,
                             const std::string& name, const std::string& path, uint64_t offset,
                             uint64_t length) {
  return [&] {
    const GilRelease release;
    return file_system.read_snapshot_file(volume, name, path, offset, length);
  }();
}

void bind_volume_types(py::module_& module) {
  module.attr("NO_LIMIT") = kNoLimit;
  py::class_<VolumeLimits>(module, "VolumeLimits")
      .def(py::init<std::optional<uint64_t>, std::optional<uint64_t>>())
      .def_readonly("byte_limit", &VolumeLimits::byte_limit)
      .def_readonly("inode_limit", &VolumeLimits::inode_limit);
  py::class_<Volume>(module, "Volume")
      .def_property_readonly("path", [](const Volume& volume) { return decode_name(volume.path); })
      .def_readonly("volume_id", &Volume::volume_id)
      .def_readonly("is_converting", &Volume::is_converting)
      .def_readonly("limits", &Volume::limits)
      .def_readonly("user_limits", &Volume::user_limits);
  py::class_<Usage>(module, "Usage")
      .def_readonly("used_bytes", &Usage::used_bytes)
      .def_readonly("inode_count", &Usage::inode_count);
  py::class_<VolumeUsage, Usage>(module, "VolumeUsage")
      .def_readonly("users", &VolumeUsage::users)
      .def_readonly("preserved_bytes", &VolumeUsage::preserved_bytes);
  py::class_<Snapshot>(module, "Snapshot")
      .def_property_readonly("name",
                             [](const Snapshot& snapshot) { return decode_name(snapshot.name); })
      .def_property_readonly(
          "holders", [](const Snapshot& snapshot) { return decode_names(snapshot.holders); })
      .def_readonly("time_ns", &Snapshot::time_ns)
      .def_readonly("is_damaged", &Snapshot::is_damaged);
  py::class_<SnapshotChange>(module, "SnapshotChange")
      .def_readonly("kind", &SnapshotChange::kind)
      .def_property_readonly("path",
                             [](const SnapshotChange& change) { return decode_name(change.path); })
      .def_property_readonly(
          "old_path", [](const SnapshotChange& change) { return decode_name(change.old_path); })
      .def_readonly("file_type", &SnapshotChange::file_type);
}

void bind_file_system(py::module_& module) {
  py::class_<FileSystem>(module, "FileSystem")
      .def(py::init(
          [](const std::string& config_path, const std::map<std::string, std::string>& overrides) {
            const GilRelease release;
            return FileSystem(config_path, overrides);
          }))
      .def("open_file", &FileSystem::open_file, ReleaseGil())
      .def("open_file_for_update", &FileSystem::open_file_for_update, ReleaseGil())
      .def("create_file", &FileSystem::create_file, ReleaseGil())
      .def("remove_file", &FileSystem::remove_file, ReleaseGil())
      .def("rename", &FileSystem::rename, ReleaseGil())
      .def("get_status", &FileSystem::get_status, ReleaseGil())
      .def("set_permissions", &FileSystem::set_permissions, ReleaseGil())
      .def("create_directory", &FileSystem::create_directory, ReleaseGil())
      .def("create_directories", &FileSystem::create_directories, ReleaseGil())
      .def("remove_directory", &FileSystem::remove_directory, ReleaseGil())
      .def("remove_tree", &FileSystem::remove_tree, ReleaseGil())
      .def("list_directory", &FileSystem::list_directory, ReleaseGil())
      .def("create_symlink", &FileSystem::create_symlink, ReleaseGil())
      .def("create_hard_link", &FileSystem::create_hard_link, ReleaseGil())
      .def("list_volumes", &FileSystem::list_volumes, ReleaseGil())
      .def("get_volume_usage", &FileSystem::get_volume_usage, ReleaseGil())
      .def("create_volume", &FileSystem::create_volume, ReleaseGil())
      .def("convert_to_volume", &FileSystem::convert_to_volume, ReleaseGil())
      .def("set_volume_limits", &FileSystem::set_volume_limits, ReleaseGil())
      .def("delete_volume", &FileSystem::delete_volume, ReleaseGil())
      .def("list_snapshots", &FileSystem::list_snapshots, ReleaseGil())
      .def("diff_snapshots", &FileSystem::diff_snapshots, ReleaseGil())
      .def("restore_snapshot", &FileSystem::restore_snapshot, ReleaseGil())
      .def("hold_snapshot", &FileSystem::hold_snapshot, ReleaseGil())
      .def("release_snapshot", &FileSystem::release_snapshot, ReleaseGil())
      .def("create_snapshot", &FileSystem::create_snapshot, ReleaseGil())
      .def("delete_snapshot", &FileSystem::delete_snapshot, ReleaseGil())
      .def("set_snapshot_schedule", &FileSystem::set_snapshot_schedule, ReleaseGil())
      .def("list_snapshot_directory", &list_snapshot_directory)
      .def("read_snapshot_file", &read_snapshot_file)
      .def("set_write_once", &FileSystem::set_write_once, ReleaseGil())
      .def("publish_tree", &FileSystem::publish_tree, ReleaseGil())
      .def("unpublish_tree", &FileSystem::unpublish_tree, ReleaseGil())
      .def("is_frozen", &FileSystem::is_frozen, ReleaseGil())
      .def("is_published", &FileSystem::is_published, ReleaseGil())
      .def("read_symlink", [](const FileSystem& file_system, const std::string& path) {
        std::string target;
        {
          const GilRelease release;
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
  bind_volume_types(module);
  bind_file_system(module);
}

}  // namespace quorumfs::api
