#include "cli/mirror/directory_target.h"

#include <linux/capability.h>
#include <sys/file.h>
#include <sys/syscall.h>

#include "cli/files/local_file.h"
#include "cli/files/local_tree.h"
#include "cli/files/mounted_inode.h"
#include "common/posix_acl.h"
#include "io/runtime/blocking_pool.h"

namespace quorumfs {
namespace {

// Most of them wait in fsync(2), and share the file system's commits.
constexpr size_t kThreadCount = 32;

struct OpenFile {
  Result<void> write_bytes(uint64_t offset, std::string_view bytes) const {
    while (!bytes.empty()) {
      const ssize_t count = TEMP_FAILURE_RETRY(
          pwrite(descriptor.get_number(), bytes.data(), bytes.size(), static_cast<off_t>(offset)));
      QFS_RETURN_IF_ERROR(entry.check_call(count, "write"));
      bytes.remove_prefix(count);
      offset += count;
    }
    return {};
  }

  Result<std::string> read_bytes(uint64_t offset, size_t length) const {
    std::string bytes(length, '\0');
    const ssize_t count =
        pread(descriptor.get_number(), bytes.data(), length, static_cast<off_t>(offset));
    QFS_RETURN_IF_ERROR(entry.check_call(count, "read"));
    if (std::cmp_equal(count, length)) return bytes;
    return make_error(ErrorCode::kCorruption, "a staged file of the target is too short");
  }

  Result<void> clear_range(Range range) const {
    const int return_value =
        fallocate(descriptor.get_number(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                  static_cast<off_t>(range.begin), static_cast<off_t>(range.get_length()));
    if (return_value == 0 || (errno != ENOTSUP && errno != EFBIG))
      return entry.check_call(return_value, "fallocate");
    return make_error(ErrorCode::kNotSupported, "the file system cannot make the hole");
  }

  Result<void> resize_file(uint64_t size) const {
    return entry.check_call(ftruncate(descriptor.get_number(), static_cast<off_t>(size)),
                            "truncate");
  }

  Result<void> resize_and_sync(uint64_t size) const {
    QFS_RETURN_IF_ERROR(resize_file(size));
    return sync_contents();
  }

  Result<void> sync_contents() const {
    return entry.check_call(fsync(descriptor.get_number()), "fsync");
  }

  LocalEntry entry;
  Descriptor descriptor;
};

// Changes a file that may be the last copy. Its old bytes stay until the source has delivered all
// new ones, unless there is no space for both. All calls block.
class StagedUpdate {
 public:
  StagedUpdate(const OpenFile& file, const OpenFile& spool, uint64_t old_size,
               const RangeSet& cleared_ranges)
      : file_(file),
        spool_(spool),
        old_size_(old_size),
        cleared_ranges_(cleared_ranges.get_intersection(Range{0, old_size})) {}

  Result<void> write_chunk(uint64_t offset, std::string_view bytes) {
    if (!is_applied_) {
      Result<void> staged = stage_chunk(offset, bytes);
      if (!is_space_error(staged)) return staged;
      QFS_RETURN_IF_ERROR(apply_staged_chunks());
    }
    return file_.write_bytes(offset, bytes);
  }

  // `size` is the new size, or the failure of the copy.
  Result<void> finish_update(const Result<uint64_t>& size) {
    if (!size && !is_applied_) std::ignore = file_.resize_and_sync(old_size_);
    QFS_RETURN_IF_ERROR(size);
    QFS_RETURN_IF_ERROR(apply_staged_chunks());
    return file_.resize_and_sync(*size);
  }

 private:
  Result<void> stage_chunk(uint64_t offset, std::string_view bytes) {
    const size_t length = std::min<uint64_t>(bytes.size(), old_size_ - std::min(old_size_, offset));
    QFS_RETURN_IF_ERROR(file_.write_bytes(offset + length, bytes.substr(length)));
    QFS_RETURN_IF_ERROR(spool_.write_bytes(spool_size_, bytes.substr(0, length)));
    spool_size_ += length;
    if (length > 0) chunks_.push_back({offset, offset + length});
    return {};
  }

  Result<void> apply_staged_chunks() {
    if (std::exchange(is_applied_, true)) return {};
    for (const Range range : cleared_ranges_) QFS_RETURN_IF_ERROR(file_.clear_range(range));
    // The spool shrinks meanwhile, because the file may need its space.
    for (; !chunks_.empty(); chunks_.pop_back()) {
      const Range chunk = chunks_.back();
      spool_size_ -= chunk.get_length();
      QFS_ASSIGN_OR_RETURN(const std::string bytes,
                           spool_.read_bytes(spool_size_, chunk.get_length()));
      QFS_RETURN_IF_ERROR(spool_.resize_file(spool_size_));
      QFS_RETURN_IF_ERROR(file_.write_bytes(chunk.begin, bytes));
    }
    return spool_.resize_file(0);
  }

  const OpenFile& file_;
  const OpenFile& spool_;
  const uint64_t old_size_;
  const RangeSet cleared_ranges_;
  // The ranges of the file whose new bytes the spool has, in its order.
  std::vector<Range> chunks_;
  uint64_t spool_size_ = 0;
  bool is_applied_ = false;
};

// An unprivileged run could not reach its state through a root without these permissions.
void add_owner_access(CopiedMetadata& root) {
  // The owner's entry is the first, after a header of 4 bytes and its tag of 2.
  constexpr size_t kOwnerPermissionOffset = 6;
  root.attributes.mode |= S_IRUSR | S_IXUSR;
  const auto acl = root.extended_attributes.find(kAccessAclName);
  if (acl != root.extended_attributes.end())
    acl->second.at(kOwnerPermissionOffset) |= S_IROTH | S_IXOTH;
}

bool may_search_any_directory() {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  return syscall(SYS_capget, &header, sets.data()) == 0 &&
         (sets[0].effective & CAP_TO_MASK(CAP_DAC_OVERRIDE)) != 0;
}

// Returns the error of `call(report_omission)`, or else its last omission as kNotSupported.
template <typename Call>
Result<void> convert_omission_to_error(Call call) {
  Result<void> omission;
  QFS_RETURN_IF_ERROR(call([&](const Error& error) {
    omission = make_error(ErrorCode::kNotSupported, "{}", error.message);
  }));
  return omission;
}

using OpenResult = Result<std::shared_ptr<OpenFile>>;

class DirectoryTarget final : public MirrorTarget, private TreeDestination {
 public:
  DirectoryTarget(EventLoop& loop, std::string path, Descriptor root)
      : path_(std::move(path)), root_(std::move(root)), pool_(loop, kThreadCount) {}

 private:
  // Runs `call(entry)` on a thread.
  template <typename Call, typename T = std::invoke_result_t<Call, const LocalEntry&>>
  Task<T> run_on_entry(std::string path, Call call) {
    co_return co_await pool_.run_call([&]() -> T {
      QFS_ASSIGN_OR_RETURN(const LocalEntry entry, LocalEntry::open_parent(root_, path));
      return std::invoke(call, entry);
    });
  }

  TreeDestination& get_destination() override { return *this; }

  Task<Result<DestinationEntry>> locate_entry(std::string path) override {
    co_return DestinationEntry{.path = std::move(path)};
  }

  Task<Result<bool>> is_in_volume(Client& source, VolumeId volume_id) override {
    QFS_CO_ASSIGN_OR_RETURN(const struct stat status,
                            co_await run_on_entry(".", &LocalEntry::get_status));
    if (get_inode_partition(status.st_ino) >=
        source.get_cluster_view().get_map()->partition_count())
      co_return false;
    const Result<FileAttributes> inode = co_await source.get_attributes({status.st_ino, 0});
    co_return inode.has_value() && inode->volume_id == volume_id&& is_mounted_inode(path_, *inode);
  }

  Task<Result<std::set<std::string>>> list_names(std::string path) override {
    QFS_CO_ASSIGN_OR_RETURN(const auto names, co_await run_on_entry(path, &LocalEntry::list_names));
    co_return std::set(names.begin(), names.end());
  }

  Task<Result<void>> lock_target() override {
    QFS_CO_RETURN_IF_ERROR(
        co_await run_on_entry(kMirrorLockPath, [this](const LocalEntry& entry) -> Result<void> {
          QFS_RETURN_IF_ERROR(entry.check_call(fsync(root_.get_number()), "fsync the target of"));
          QFS_ASSIGN_OR_RETURN(Descriptor file, entry.open_inode(O_RDWR | O_CREAT));
          const int return_value =
              flock(lock_file_.emplace(std::move(file)).get_number(), LOCK_EX | LOCK_NB);
          if (return_value == 0 || errno != EWOULDBLOCK)
            return entry.check_call(return_value, "flock");
          return make_error(ErrorCode::kBusy, "another run has locked the target");
        }));
    co_return co_await run_on_entry(fmt::format("{}/probe", kMirrorDirectoryName),
                                    std::bind_front(&DirectoryTarget::probe_file_system, this));
  }

  // A full file system keeps the defaults, with which a run only repeats more updates.
  Result<void> probe_file_system(const LocalEntry& entry) {
    const Result<Descriptor> file = entry.create_file();
    if (!file) return {};
    // It is 1 ns below a multiple of the coarsest resolution, which is 2 s.
    constexpr int64_t kProbeTimeNs = 1'500'000'001'999'999'999;
    const std::array times{to_file_timespec(kProbeTimeNs), to_file_timespec(kProbeTimeNs)};
    if (futimens(file->get_number(), times.data()) == 0) {
      QFS_ASSIGN_OR_RETURN(const FileAttributes attributes, entry.get_attributes());
      time_resolution_ns_ =
          std::clamp<int64_t>(kProbeTimeNs - attributes.mtime_ns + 1, 1, 2s / 1ns);
    }
    // A file server can refuse root too.
    may_change_owners_ = fchown(file->get_number(), geteuid() + 1, -1) == 0;
    return entry.remove_tree();
  }

  Task<Result<void>> verify_lock() override { co_return {}; }
  Task<Result<void>> check_no_rollback() override { co_return {}; }
  Task<Result<bool>> may_have_lost_changes(std::string) override { co_return false; }

  Task<void> unlock_target() override { co_return lock_file_.reset(); }

  Task<Result<std::string>> read_state_file() override {
    return run_on_entry(kMirrorStatePath, [](const LocalEntry& entry) -> Result<std::string> {
      QFS_ASSIGN_OR_RETURN(const Descriptor file, entry.open_inode(O_RDONLY));
      std::string text(kMaxMirrorStateBytes, '\0');
      const ssize_t length = read(file.get_number(), text.data(), text.size());
      QFS_RETURN_IF_ERROR(entry.check_call(length, "read"));
      return text.substr(0, length);
    });
  }

  Task<Result<TargetStatus>> get_status(std::string path) override {
    return run_on_entry(path, [this](const LocalEntry& entry) -> Result<TargetStatus> {
      QFS_ASSIGN_OR_RETURN(const FileAttributes attributes, entry.get_attributes());
      QFS_ASSIGN_OR_RETURN(const bool is_foreign,
                           attributes.is_directory() ? entry.is_foreign_directory() : false);
      return TargetStatus{attributes, is_foreign, time_resolution_ns_};
    });
  }

  Task<bool> has_metadata(std::string path, FileAttributes attributes,
                          CopiedMetadata metadata) override {
    adapt_root_metadata(path, metadata);
    FileAttributes& source = metadata.attributes;
    if (attributes.uid != source.uid || attributes.gid != source.gid) {
      if (may_change_owners_) co_return false;
      if (!source.is_directory()) source.mode &= ~(S_ISUID | S_ISGID);
    }
    const TargetStatus status{.attributes = attributes, .time_resolution_ns = time_resolution_ns_};
    if (!status.has_mtime(source.mtime_ns) ||
        (attributes.mode != source.mode && !source.is_symlink()))
      co_return false;
    std::erase_if(metadata.extended_attributes,
                  [](const auto& value) { return is_acl_alias(value.first); });
    co_return co_await run_on_entry(path, [&](const LocalEntry& entry) {
      return entry.read_extended_attributes(attributes);
    }) == metadata.extended_attributes;
  }

  void adapt_root_metadata(const std::string& path, CopiedMetadata& metadata) const {
    if (path == "." && !(may_change_owners_ && may_search_any_directory()))
      add_owner_access(metadata);
  }

  Task<Result<void>> make_directory_writable(std::string path) override {
    return run_on_entry(path,
                        [](const LocalEntry& entry) { return entry.add_permissions(S_IRWXU); });
  }

  Task<Result<void>> rename_entry(std::string old_path, std::string new_path) override {
    return run_on_entry(old_path, [=, this](const LocalEntry& entry) -> Result<void> {
      QFS_ASSIGN_OR_RETURN(const LocalEntry target, LocalEntry::open_parent(root_, new_path));
      // Moving a directory changes its entry "..".
      QFS_ASSIGN_OR_RETURN(const struct stat status, entry.get_status());
      if (S_ISDIR(status.st_mode)) QFS_RETURN_IF_ERROR(entry.add_permissions(S_IRWXU));
      return entry.rename_to(target);
    });
  }

  Task<Result<void>> link_entry(std::string existing_path, std::string path) override {
    return run_on_entry(path, [=, this](const LocalEntry& entry) -> Result<void> {
      QFS_ASSIGN_OR_RETURN(const LocalEntry existing,
                           LocalEntry::open_parent(root_, existing_path));
      return entry.create_link(existing);
    });
  }

  Task<Result<void>> remove_tree(std::string path) override {
    return run_on_entry(path, &LocalEntry::remove_tree);
  }

  Task<Result<void>> update_contents(std::string path, uint64_t, RangeSet cleared_ranges,
                                     ContentsWriter write_contents) override {
    uint64_t old_size = 0;
    const auto open_file = [&](const LocalEntry& entry) -> OpenResult {
      // Root's writes would keep the set-id bits of the old version.
      QFS_ASSIGN_OR_RETURN(const struct stat status, entry.get_status());
      QFS_RETURN_IF_ERROR(entry.set_mode((status.st_mode & ACCESSPERMS) | S_IWUSR));
      QFS_ASSIGN_OR_RETURN(Descriptor descriptor, entry.open_inode(O_WRONLY));
      old_size = status.st_size;
      return std::make_shared<OpenFile>(entry, std::move(descriptor));
    };
    QFS_CO_ASSIGN_OR_RETURN(const auto file, co_await run_on_entry(path, open_file));
    const auto create_spool = [](const LocalEntry& entry) -> OpenResult {
      QFS_ASSIGN_OR_RETURN(Descriptor descriptor, entry.open_inode(O_RDWR | O_CREAT | O_EXCL));
      return std::make_shared<OpenFile>(entry, std::move(descriptor));
    };
    const std::string spool_path =
        fmt::format("{}/{:016x}.changes", kMirrorStagingPath, Runtime::get_current().get_random());
    QFS_CO_ASSIGN_OR_RETURN(const auto spool, co_await run_on_entry(spool_path, create_spool));
    StagedUpdate update(*file, *spool, old_size, cleared_ranges);
    const Result<uint64_t> size =
        co_await write_contents([&](uint64_t offset, Buffer data) -> Task<Result<void>> {
          co_return co_await pool_.run_call(
              [&] { return update.write_chunk(offset, data.get_view()); });
        });
    const Result<void> result = co_await pool_.run_call([&] { return update.finish_update(size); });
    // The end of the run removes it otherwise.
    std::ignore = co_await remove_tree(spool_path);
    co_return result;
  }

  Task<Result<void>> update_metadata(std::string path, CopiedMetadata metadata) override {
    if (!metadata.is_preserved) co_return {};
    adapt_root_metadata(path, metadata);
    co_return co_await run_on_entry(path, [&](const LocalEntry& entry) {
      return convert_omission_to_error(
          [&](const auto& report) { return entry.set_metadata(metadata, report); });
    });
  }

  Task<Result<void>> replace_snapshots(std::string,
                                       std::function<bool(const std::string&)>) override {
    co_return {};
  }

  bool needs_ordered_writes() const override { return true; }

  // The contents are durable before the mtime is set, so the next run can rely on that.
  Task<Result<InodeId>> store_file(DestinationEntry destination, CopiedMetadata metadata,
                                   ContentsWriter write_contents) override {
    const auto create_file = [&](const LocalEntry& entry) -> OpenResult {
      QFS_ASSIGN_OR_RETURN(Descriptor descriptor, entry.create_file());
      return std::make_shared<OpenFile>(entry, std::move(descriptor));
    };
    QFS_CO_ASSIGN_OR_RETURN(auto file, co_await run_on_entry(destination.path, create_file));
    Result<void> written = co_await write_and_sync(*file, write_contents);
    // The target keeps as much of the file as it can hold.
    if (has_error(written, ErrorCode::kFileTooLarge))
      written.error().code = ErrorCode::kNotSupported;
    file.reset();
    co_return co_await finish_inode(destination.path, std::move(metadata), std::move(written));
  }

  Task<Result<InodeId>> store_special_file(DestinationEntry destination,
                                           CopiedMetadata metadata) override {
    Result<void> created = co_await run_on_entry(destination.path, [&](const LocalEntry& entry) {
      return convert_omission_to_error([&](const auto& report) {
        return entry.create_special_file(metadata.attributes, report);
      });
    });
    co_return co_await finish_inode(destination.path, std::move(metadata), std::move(created));
  }

  Task<Result<InodeId>> finish_inode(std::string path, CopiedMetadata metadata,
                                     Result<void> creation) {
    QFS_CO_RETURN_IF_ERROR(ignore_error(ErrorCode::kNotSupported, creation));
    QFS_CO_RETURN_IF_ERROR(co_await update_metadata(std::move(path), std::move(metadata)));
    QFS_CO_RETURN_IF_ERROR(creation);
    co_return 0;
  }

  Task<Result<void>> store_hard_link(DestinationEntry destination, std::string target_path,
                                     InodeId) override {
    return link_entry(std::move(target_path), std::move(destination.path));
  }

  Task<Result<InodeId>> create_directory(DestinationEntry destination, CopiedMetadata) override {
    QFS_CO_RETURN_IF_ERROR(co_await run_on_entry(destination.path, &LocalEntry::create_directory));
    co_return 0;
  }

  Task<Result<bool>> is_same_directory(SourceEntry, std::string, InodeId) override {
    co_return false;
  }

  Task<Result<void>> finish_directory(std::string path, InodeId, CopiedMetadata metadata) override {
    return update_metadata(std::move(path), std::move(metadata));
  }

  Task<Result<void>> write_and_sync(const OpenFile& file, const ContentsWriter& write_contents) {
    const auto write_chunk = [&](uint64_t offset, Buffer data) -> Task<Result<void>> {
      co_return co_await pool_.run_call([&] { return file.write_bytes(offset, data.get_view()); });
    };
    QFS_CO_ASSIGN_OR_RETURN(const uint64_t size, co_await write_contents(write_chunk));
    co_return co_await pool_.run_call([&] { return file.resize_and_sync(size); });
  }

  const std::string path_;
  const Descriptor root_;
  bool may_change_owners_ = true;
  int64_t time_resolution_ns_ = 1;
  std::optional<Descriptor> lock_file_;
  BlockingPool pool_;
};

}  // namespace

Result<std::unique_ptr<MirrorTarget>> open_directory_target(EventLoop& loop,
                                                            const std::string& path) {
  QFS_ASSIGN_OR_RETURN(Descriptor root, Descriptor::open_path(path, O_RDONLY | O_DIRECTORY));
  return std::make_unique<DirectoryTarget>(loop, path, std::move(root));
}

}  // namespace quorumfs
