#include "admin/backup/backup_namespace.h"

#include <deque>
#include <map>

#include "replication/memory_group_store.h"

namespace quorumfs {
namespace {

// Enough for the entries, inodes, extents and extended attributes of a few directories.
constexpr size_t kCachedPageCount = 16;

void increment_link_count(GroupStore& store, InodeId inode_id) {
  const keys::FixedKey key(keys::kInodeTag, inode_id);
  proto::InodeRecord inode;
  if (!store.get_record(key, inode)) return;
  inode.mutable_attributes()->set_link_count(inode.attributes().link_count() + 1);
  store.put_record(key, inode);
}

void apply_entry_change(GroupStore& store, const proto::TransactionStep& step) {
  const std::string key = keys::make_entry_key(step.inode_id(), step.name());
  if (step.has_new_entry()) {
    store.put_record(key, step.new_entry());
  } else {
    store.erase(key);
  }
}

}  // namespace

// Changes stay in memory.
class BackupNamespace::PartitionStore final : public GroupStore {
 public:
  explicit PartitionStore(BackupNamespace& backup) : backup_(backup) {}

  void add_page(const proto::BackupPage& page, uint64_t offset) {
    // The first page also covers all lower keys.
    if (pages_.empty()) {
      pages_[""].offset = offset;
    } else if (!page.records().empty()) {
      pages_[page.records(0).key()].offset = offset;
    }
  }

  std::optional<std::string_view> get_view(std::string_view key) const override {
    return load_page(find_page(key)->second)->get_view(key);
  }

  void scan(std::string_view begin, std::string_view end, const Visitor& visitor) const override {
    bool has_stopped = false;
    for (auto page = find_page(begin);
         !has_stopped && page != pages_.end() && (end.empty() || page->first < end); ++page) {
      load_page(page->second)->scan(begin, end, [&](std::string_view key, std::string_view value) {
        has_stopped = !visitor(key, value);
        return !has_stopped;
      });
    }
  }

  bool has_failed() const override { return !backup_.read_result_; }
  void put(std::string_view key, std::string value) override {
    pin_page(key).put(key, std::move(value));
  }
  void erase(std::string_view key) override { pin_page(key).erase(key); }

 private:
  struct Page {
    uint64_t offset = 0;
    mutable std::weak_ptr<MemoryGroupStore> records;
  };
  using Pages = std::map<std::string, Page, std::less<>>;

  Pages::const_iterator find_page(std::string_view key) const {
    return std::prev(pages_.upper_bound(key));
  }

  std::shared_ptr<MemoryGroupStore> load_page(const Page& page) const {
    std::shared_ptr<MemoryGroupStore> records = page.records.lock();
    if (!records) {
      page.records = records = std::make_shared<MemoryGroupStore>();
      if (const Result<proto::BackupPage> read = backup_.reader_.read_page_at(page.offset)) {
        for (const proto::KeyValueRecord& record : read->records())
          records->put(record.key(), record.value());
      } else {
        backup_.read_result_ = Failure(read.error());
      }
    }
    std::erase(recent_pages_, records);
    recent_pages_.push_back(records);
    if (recent_pages_.size() > kCachedPageCount) recent_pages_.pop_front();
    return records;
  }

  MemoryGroupStore& pin_page(std::string_view key) {
    return *changed_pages_.emplace_back(load_page(find_page(key)->second));
  }

  BackupNamespace& backup_;
  // By first key.
  Pages pages_;
  mutable std::deque<std::shared_ptr<MemoryGroupStore>> recent_pages_;
  std::vector<std::shared_ptr<MemoryGroupStore>> changed_pages_;
};

BackupNamespace::BackupNamespace(BackupReader reader) : reader_(std::move(reader)) {}

BackupNamespace::~BackupNamespace() = default;

Result<std::unique_ptr<BackupNamespace>> BackupNamespace::open(const std::string& path) {
  QFS_ASSIGN_OR_RETURN(BackupReader reader, BackupReader::open(path));
  auto backup = std::make_unique<BackupNamespace>(std::move(reader));
  QFS_RETURN_IF_ERROR(backup->index_pages());
  for (PartitionId id = 0; id < backup->stores_.size(); ++id) {
    backup->finish_decided_transactions(id);
    backup->tables_.push_back(std::make_unique<PartitionTables>(id, *backup->stores_[id]));
  }
  QFS_RETURN_IF_ERROR(backup->read_result_);
  return backup;
}

Result<void> BackupNamespace::index_pages() {
  while (stores_.size() < get_header().partition_count()) {
    stores_.push_back(std::make_unique<PartitionStore>(*this));
  }
  while (true) {
    const uint64_t offset = reader_.get_offset();
    QFS_ASSIGN_OR_RETURN(const std::optional<proto::BackupPage> page, reader_.read_page());
    if (!page) return {};
    stores_[page->partition_id()]->add_page(*page, offset);
    completeness_.add_page(*page);
  }
}

// Otherwise a file that was being renamed between partitions could have both names, or neither, and
// one that was being linked could have more names than links.
void BackupNamespace::finish_decided_transactions(PartitionId coordinator_id) {
  std::vector<proto::CoordinatorRecord> records;
  stores_[coordinator_id]->scan(keys::get_tag_begin(keys::kCoordinatorTag),
                                keys::get_tag_end(keys::kCoordinatorTag),
                                [&](std::string_view, std::string_view value) {
                                  QFS_CHECK(records.emplace_back().ParseFromArray(
                                      value.data(), static_cast<int>(value.size())));
                                  return true;
                                });
  for (const proto::CoordinatorRecord& record : records) {
    if (record.state() != proto::CoordinatorRecord::COMMITTING) continue;
    for (const proto::TransactionStep& step : record.transaction().steps()) {
      const bool adds_link = step.kind() == proto::TransactionStep::ADD_LINK;
      if (!step.changes_entry() && !adds_link) continue;
      PartitionStore& store = *stores_.at(step.partition_id());
      bool is_finished = record.are_local_steps_finished();
      if (proto::BranchRecord branch; step.branch_id() != 0) {
        const keys::FixedKey branch_key(keys::kBranchTag, coordinator_id, step.branch_id());
        is_finished = !store.get_record(branch_key, branch) || branch.is_finished();
      }
      if (is_finished) continue;
      if (adds_link) {
        increment_link_count(store, step.inode_id());
      } else {
        apply_entry_change(store, step);
      }
    }
  }
}

}  // namespace quorumfs
