# GCC 12 to 16 fail this check, and so turn an invalid request into a double free (journal/compiler.md).
try_run(compiler_check_exit_code is_compiler_check_built SOURCES ${CMAKE_CURRENT_LIST_DIR}/compiler_check.cc
  COMPILE_OUTPUT_VARIABLE compiler_check_output)
if(NOT is_compiler_check_built)
  message(FATAL_ERROR "cannot compile cmake/compiler_check.cc: ${compiler_check_output}")
elseif(NOT compiler_check_exit_code EQUAL 0)
  message(FATAL_ERROR "${CMAKE_CXX_COMPILER} destroys a member twice in cmake/compiler_check.cc; use Clang")
endif()
# Gives clang-tidy a compile command.
add_library(compiler_check OBJECT EXCLUDE_FROM_ALL cmake/compiler_check.cc)
