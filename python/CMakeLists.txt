# Builds the package build/<preset>/python/quorumfs for the distribution's interpreter.
set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The interpreter to build the module for")
find_package(Python REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 CONFIG REQUIRED)

set(package_directory ${CMAKE_CURRENT_BINARY_DIR}/quorumfs)
pybind11_add_module(quorumfs_python NO_EXTRAS file_cursor.cpp native_module.cpp)
set_target_properties(quorumfs_python PROPERTIES OUTPUT_NAME _native
                      LIBRARY_OUTPUT_DIRECTORY ${package_directory})
target_compile_options(quorumfs_python PRIVATE ${quorumfs_warnings})
target_link_libraries(quorumfs_python PRIVATE quorumfs::quorumfs)

file(GLOB package_files CONFIGURE_DEPENDS quorumfs/*.py quorumfs/*.pyi quorumfs/py.typed)
file(MAKE_DIRECTORY ${package_directory})
foreach(package_file ${package_files})
  configure_file(${package_file} ${package_directory}/ COPYONLY)
endforeach()
