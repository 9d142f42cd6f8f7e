add_quorumfs_module(common quorumfs_proto absl::btree absl::flat_hash_map absl::flat_hash_set
                    absl::inlined_vector absl::strings absl::cleanup fmt::fmt spdlog::spdlog
                    PkgConfig::isal PkgConfig::prometheus Threads::Threads)
