# Generated headers are included as "proto/<name>.pb.h".
file(GLOB proto_files CONFIGURE_DEPENDS *.proto)
foreach(proto_file ${proto_files})
  get_filename_component(stem ${proto_file} NAME_WE)
  set(output ${CMAKE_CURRENT_BINARY_DIR}/${stem}.pb)
  add_custom_command(
    OUTPUT ${output}.cc ${output}.h
    COMMAND protobuf::protoc --cpp_out=${PROJECT_BINARY_DIR} -I${PROJECT_SOURCE_DIR} ${proto_file}
    DEPENDS ${proto_file})
  list(APPEND generated_sources ${output}.cc)
endforeach()

add_library(quorumfs_proto STATIC ${generated_sources})
target_include_directories(quorumfs_proto SYSTEM PUBLIC ${PROJECT_BINARY_DIR})
target_link_libraries(quorumfs_proto PUBLIC protobuf::libprotobuf)
