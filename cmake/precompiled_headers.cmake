# Parsing the libraries' headers takes most of a source file's compile time (journal/build-time.md).
add_compile_options("SHELL:-Xclang -fno-pch-timestamp")

# Defines the target precompiled_NAME from cmake/precompiled/NAME.h, with the compile flags of the other arguments.
function(add_precompiled_header name)
  set(source ${CMAKE_BINARY_DIR}/precompiled_${name}.cc)
  file(CONFIGURE OUTPUT ${source} CONTENT "")
  add_library(precompiled_${name} OBJECT ${source})
  target_link_libraries(precompiled_${name} PRIVATE nlohmann_json::nlohmann_json spdlog::spdlog ${ARGN})
  target_precompile_headers(precompiled_${name} PRIVATE ${PROJECT_SOURCE_DIR}/cmake/precompiled/${name}.h)
  # A precompiled header names its inputs by absolute paths, so another checkout's is invalid.
  set_target_properties(precompiled_${name} PROPERTIES CXX_COMPILER_LAUNCHER "")
endfunction()

add_precompiled_header(standard)
add_precompiled_header(standard_test GTest::gmock)
add_precompiled_header(protocol protobuf::libprotobuf)
add_precompiled_header(protocol_test protobuf::libprotobuf GTest::gmock)
add_custom_target(precompiled_headers)
add_dependencies(precompiled_headers
  precompiled_standard precompiled_standard_test precompiled_protocol precompiled_protocol_test)

function(use_precompiled_header target name)
  target_precompile_headers(${target} REUSE_FROM precompiled_${name})
endfunction()
