add_quorumfs_module(rpc quorumfs_io OpenSSL::SSL PkgConfig::nettle)
set_source_files_properties(program_version.cpp PROPERTIES COMPILE_DEFINITIONS
                            QUORUMFS_VERSION="${PROJECT_VERSION}")
