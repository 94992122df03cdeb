option(EXACTSPLIT_BUILD_BENCHMARKS "Build the programs in bench/micro" ON)
option(EXACTSPLIT_BUILD_FUZZERS "Link the programs in tests/fuzz" OFF)
option(EXACTSPLIT_BUILD_ALL_SIMD_TARGETS "Also build the targets that repeat another's source code and vector width" ON)

if(NOT EXACTSPLIT_BUILD_ALL_SIMD_TARGETS)
  add_compile_definitions("HWY_DISABLED_TARGETS=(HWY_SSSE3|HWY_SSE4|HWY_AVX3_ZEN4|HWY_AVX3_SPR|HWY_AVX10_2)")
endif()

# Defines the GoogleTest program NAME_test from the sources in DIRECTORY, linked to LIBRARY.
function(add_test_program name directory library precompiled_header)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cc)
  if(sources)
    add_executable(${name}_test ${sources})
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_link_libraries(${name}_test PRIVATE ${library} GTest::gmock GTest::gtest_main)
    use_precompiled_header(${name}_test ${precompiled_header}_test)
    add_test(NAME ${name} COMMAND ${name}_test --gtest_brief=1 WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  endif()
endfunction()

# Defines one target for each tests/fuzz/*_fuzzer.cc, linked to the arguments.
function(add_fuzzers)
  file(GLOB sources CONFIGURE_DEPENDS tests/fuzz/*_fuzzer.cc)
  foreach(source IN LISTS sources)
    cmake_path(GET source STEM name)
    if(EXACTSPLIT_BUILD_FUZZERS)
      add_executable(${name} ${source})
      target_link_options(${name} PRIVATE -fsanitize=fuzzer)
    else()
      # Gives clang-tidy a compile command.
      add_library(${name} OBJECT EXCLUDE_FROM_ALL ${source})
    endif()
    target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_link_libraries(${name} PRIVATE ${ARGN})
    use_precompiled_header(${name} protocol)
  endforeach()
endfunction()

set(protocol_libraries exactsplit_proto)

# Defines the library exactsplit_NAME from src/NAME, linked to the remaining arguments, the test
# program NAME_test from tests/unit/NAME, and the program NAME_benchmark from bench/micro/NAME.
function(add_component name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/${name}/*.cc)
  if(NOT sources)
    add_library(exactsplit_${name} INTERFACE)
    target_link_libraries(exactsplit_${name} INTERFACE ${ARGN})
    return()
  endif()
  add_library(exactsplit_${name} STATIC ${sources})
  target_include_directories(exactsplit_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(exactsplit_${name} PUBLIC ${ARGN})

  # A component uses Protocol Buffers if one of its dependencies does.
  set(precompiled_header standard)
  foreach(dependency IN LISTS ARGN)
    if(dependency IN_LIST protocol_libraries)
      set(precompiled_header protocol)
      set(protocol_libraries ${protocol_libraries} exactsplit_${name} PARENT_SCOPE)
    endif()
  endforeach()
  use_precompiled_header(exactsplit_${name} ${precompiled_header})

  add_test_program(${name} tests/unit/${name} exactsplit_${name} ${precompiled_header})

  file(GLOB benchmark_sources CONFIGURE_DEPENDS bench/micro/${name}/*.cc)
  if(benchmark_sources AND EXACTSPLIT_BUILD_BENCHMARKS)
    add_executable(${name}_benchmark ${benchmark_sources})
    target_include_directories(${name}_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/bench ${PROJECT_SOURCE_DIR}/tests)
    target_link_libraries(${name}_benchmark PRIVATE exactsplit_${name} benchmark::benchmark_main)
    use_precompiled_header(${name}_benchmark ${precompiled_header})
  endif()
endfunction()
