#include "cli/command.h"
#include "cli/local_cluster/lifecycle.h"

namespace quorumfs {
namespace {

class ClusterDownCommand final : public Command {
 public:
  void add_options(CLI::App& app) override {
    app.add_option("DIR", directory_, "The directory of `cluster up`")->required();
  }

  Result<void> run() override {
    QFS_ASSIGN_OR_RETURN(const LocalClusterLayout layout, LocalClusterLayout::open(directory_));
    if (layout.count_nodes() == 0) {
      return make_error(ErrorCode::kNotFound, "{} holds no local cluster", directory_);
    }
    return stop_processes(layout);
  }

 private:
  std::string directory_;
};

const CommandRegistration<ClusterDownCommand> kRegistration{
    "cluster down", "Unmount and stop a local cluster, and keep its data"};

}  // namespace
}  // namespace quorumfs
