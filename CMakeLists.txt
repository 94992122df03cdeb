cmake_minimum_required(VERSION 3.28)
project(exactsplit VERSION 0.7.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)

# The error bounds of the scoring filter assume that the compiler does not fuse operations.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -ffp-contract=off)

include(cmake/compiler_check.cmake)
include(cmake/dependencies.cmake)
include(cmake/precompiled_headers.cmake)
include(cmake/components.cmake)
enable_testing()

# Each component depends only on those above it.
add_component(common nlohmann_json::nlohmann_json spdlog::spdlog OpenSSL::Crypto xxhash double-conversion gmpxx gmp mpfr)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_source_files_properties(src/common/checksum_avx2.cc PROPERTIES COMPILE_OPTIONS -mavx2 SKIP_PRECOMPILE_HEADERS ON)
endif()
set_source_files_properties(src/common/checksum_avx2.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
set_source_files_properties(src/common/release.cc PROPERTIES COMPILE_DEFINITIONS EXACTSPLIT_VERSION="${PROJECT_VERSION}")
add_component(model exactsplit_common utf8proc)
add_component(encoding exactsplit_model hwy)
target_compile_definitions(exactsplit_encoding PUBLIC HWY_COMPILE_ALL_ATTAINABLE)  # Adds the scalar target.
if(EXACTSPLIT_BUILD_BENCHMARKS)
  target_link_libraries(encoding_benchmark PRIVATE zstd)
endif()
add_component(binning exactsplit_encoding)
add_component(counting exactsplit_binning)
add_component(scoring exactsplit_encoding)
add_component(quantile exactsplit_binning hwy_contrib)
add_component(protocol exactsplit_common exactsplit_proto)
add_component(store exactsplit_common aws-cpp-sdk-s3 aws-cpp-sdk-core aws-crt-cpp curl OpenSSL::SSL)
add_component(cache exactsplit_common)
add_component(input exactsplit_binning exactsplit_store exactsplit_cache Parquet::parquet_shared hwy z zstd deflate
  iconv roaring)
target_compile_definitions(exactsplit_input PUBLIC HWY_COMPILE_ALL_ATTAINABLE)
add_component(blocks exactsplit_input)
add_component(net exactsplit_common OpenSSL::SSL exactsplit_httplib)
add_component(step exactsplit_blocks exactsplit_input exactsplit_protocol)
add_component(filter exactsplit_input)
add_component(shard exactsplit_step exactsplit_counting exactsplit_filter)
add_component(render exactsplit_scoring exactsplit_filter)
add_component(jobs exactsplit_shard exactsplit_scoring exactsplit_quantile exactsplit_render)
add_component(worker exactsplit_jobs exactsplit_net prometheus-cpp-core)
add_component(audit exactsplit_input)
add_component(cli exactsplit_worker exactsplit_audit)

add_executable(exactsplit_complete src/main.cc)
target_link_libraries(exactsplit_complete PRIVATE exactsplit_cli)
# The directory is part of the name, or else `ninja exactsplit` would build only this file.
set_target_properties(exactsplit_complete PROPERTIES
  OUTPUT_NAME libexec/exactsplit RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
# --as-needed drops the shared libraries that the client commands do not use.
add_executable(exactsplit src/client_main.cc)
# libstdc++ comes first, or the linker may extract any object that has instantiated a member of std::string.
target_link_libraries(exactsplit PRIVATE stdc++ exactsplit_cli)
add_dependencies(exactsplit exactsplit_complete)

add_fuzzers(exactsplit_cli)
if(EXACTSPLIT_BUILD_FUZZERS)
  # This decoder checks sizes and indices. It trusts the values, which come from a worker in a frame with a checksum.
  set_source_files_properties(src/encoding/sum_encoding.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
  target_sources(sum_chunks_fuzzer PRIVATE src/encoding/sum_encoding.cc)
  target_compile_options(sum_chunks_fuzzer PRIVATE -fno-sanitize=signed-integer-overflow)
endif()
add_subdirectory(tests/simulation)
