#include "bench/client_target.h"

#include "client/client.h"
#include "client/directory_reader.h"
#include "client/path_resolution.h"

namespace quorumfs::bench {
namespace {

constexpr Duration kConnectTimeout = 10s;

class ClientFile final : public TargetFile {
 public:
  ClientFile(Client& client, const FileAttributes& attributes)
      : client_(client),
        claim_(client.claim_file(attributes.handle)),
        initial_size_(attributes.size) {}

  Task<Result<void>> write(uint64_t offset, Buffer data) override {
    QFS_CO_RETURN_IF_ERROR(co_await client_.write_file(*claim_, offset, std::move(data)));
    co_return Result<void>{};
  }
  Task<Result<void>> append(Buffer data) override { return write(kAppendOffset, std::move(data)); }
  Task<Result<Buffer>> read(uint64_t offset, uint64_t length) override {
    return client_.read_file(*claim_, offset, length);
  }
  uint64_t get_initial_size() const override { return initial_size_; }

 private:
  Client& client_;
  FileClaim claim_;
  uint64_t initial_size_;
};

class ClientTarget final : public Target {
 public:
  ClientTarget(Runtime& runtime, Network& network, const ClientConfig& config)
      : client_(runtime, network, config.seeds, config.options) {}

  Task<Result<void>> connect(Deadline deadline) { return client_.connect(deadline); }

  Task<OpenResult> create_file(std::string path, WriteAccess access) override {
    QFS_CO_ASSIGN_OR_RETURN(const EntryLocation entry, co_await resolve_parent(client_, path));
    QFS_CO_ASSIGN_OR_RETURN(
        const FileAttributes attributes,
        co_await client_.create_file(entry.directory_id, entry.name, CreateMode::kExclusive));
    co_return std::make_unique<ClientFile>(client_, attributes);
  }

  Task<OpenResult> open_file(std::string path, WriteAccess access) override {
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes attributes, co_await resolve_path(client_, path));
    co_return std::make_unique<ClientFile>(client_, attributes);
  }

  Task<Result<uint64_t>> get_file_size(std::string path) override {
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes attributes, co_await resolve_path(client_, path));
    co_return attributes.size;
  }

  Task<Result<void>> rename_file(std::string old_path, std::string new_path) override {
    QFS_CO_ASSIGN_OR_RETURN(const EntryLocation from, co_await resolve_parent(client_, old_path));
    QFS_CO_ASSIGN_OR_RETURN(const EntryLocation to, co_await resolve_parent(client_, new_path));
    co_return co_await client_.rename_entry(from.directory_id, from.name, to.directory_id, to.name);
  }

  Task<Result<void>> remove_file(std::string path) override {
    QFS_CO_ASSIGN_OR_RETURN(const EntryLocation entry, co_await resolve_parent(client_, path));
    co_return co_await client_.remove_file(entry.directory_id, entry.name);
  }

  Task<Result<void>> create_directories(std::string path) override {
    QFS_CO_RETURN_IF_ERROR(co_await quorumfs::create_directories(client_, path));
    co_return Result<void>{};
  }

  Task<Result<uint64_t>> count_entries(std::string path) override {
    QFS_CO_ASSIGN_OR_RETURN(const FileAttributes directory, co_await resolve_path(client_, path));
    uint64_t entry_count = 0;
    for (DirectoryReader reader(directory.handle.inode_id); reader.has_more();) {
      QFS_CO_ASSIGN_OR_RETURN(const auto entries, co_await reader.read_page(client_));
      entry_count += entries.size();
    }
    co_return entry_count;
  }

  Task<Result<void>> remove_directory(std::string path) override {
    QFS_CO_ASSIGN_OR_RETURN(const EntryLocation entry, co_await resolve_parent(client_, path));
    co_return co_await client_.remove_directory(entry.directory_id, entry.name);
  }

  bool has_delete_fencing() const override { return true; }

 private:
  Client client_;
};

class ClientTargetFactory final : public TargetFactory {
 public:
  ClientTargetFactory(EventLoop& loop, std::unique_ptr<Network> network, ClientConfig config)
      : loop_(loop), network_(std::move(network)), config_(std::move(config)) {}

  Task<Result<std::unique_ptr<Target>>> create_target(size_t client_index) override {
    auto target = std::make_unique<ClientTarget>(loop_, *network_, config_);
    QFS_CO_RETURN_IF_ERROR(co_await target->connect(loop_.get_time() + kConnectTimeout));
    co_return std::move(target);
  }

 private:
  EventLoop& loop_;
  std::unique_ptr<Network> network_;
  ClientConfig config_;
};

}  // namespace

Result<std::unique_ptr<TargetFactory>> create_client_target_factory(EventLoop& loop,
                                                                    const ClientConfig& config) {
  QFS_ASSIGN_OR_RETURN(std::unique_ptr<Network> network, create_configured_network(loop, config));
  return std::make_unique<ClientTargetFactory>(loop, std::move(network), config);
}

}  // namespace quorumfs::bench
