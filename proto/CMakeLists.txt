# Generates "proto/<name>.pb.h" for each schema in this directory.
file(GLOB schemas CONFIGURE_DEPENDS *.proto)
set(output_directory ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${output_directory})
foreach(schema ${schemas})
  cmake_path(GET schema STEM name)
  set(output_stem ${output_directory}/proto/${name})
  add_custom_command(
    OUTPUT ${output_stem}.pb.cc ${output_stem}.pb.h
    COMMAND protobuf::protoc --proto_path=${PROJECT_SOURCE_DIR} --cpp_out=${output_directory}
            ${schema}
    DEPENDS ${schemas})
  list(APPEND sources ${output_stem}.pb.cc)
endforeach()

add_custom_target(generate_proto DEPENDS ${sources})
add_library(tickarena_proto STATIC ${sources})
add_library(tickarena::proto ALIAS tickarena_proto)
target_include_directories(tickarena_proto SYSTEM PUBLIC ${output_directory})
target_link_libraries(tickarena_proto PUBLIC protobuf::libprotobuf)
