# All libraries come from the environment that environment.yml describes.
set(EXACTSPLIT_ENVIRONMENT $ENV{CONDA_PREFIX} CACHE PATH "Prefix of the conda environment")
list(APPEND CMAKE_PREFIX_PATH ${EXACTSPLIT_ENVIRONMENT})
# An explicit flag, because CMake omits the compiler's implicit directories and clang-tidy needs this one.
add_compile_options(-isystem${EXACTSPLIT_ENVIRONMENT}/include)
link_directories(${EXACTSPLIT_ENVIRONMENT}/lib)
set(CMAKE_BUILD_RPATH ${EXACTSPLIT_ENVIRONMENT}/lib)
add_link_options(LINKER:--as-needed)

# Later packages set this too. Without it here, the second configuration adds -pthread and so rebuilds everything.
set(THREADS_PREFER_PTHREAD_FLAG ON)
find_package(Threads REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(Protobuf CONFIG REQUIRED)
find_package(Arrow CONFIG REQUIRED)
find_package(Parquet CONFIG REQUIRED)
find_package(nlohmann_json CONFIG REQUIRED)
find_package(spdlog CONFIG REQUIRED)
find_package(GTest CONFIG REQUIRED)
find_package(benchmark CONFIG REQUIRED)

add_library(exactsplit_httplib INTERFACE)
target_compile_definitions(exactsplit_httplib INTERFACE CPPHTTPLIB_OPENSSL_SUPPORT CPPHTTPLIB_EXPECT_100_THRESHOLD=0)
target_link_libraries(exactsplit_httplib INTERFACE OpenSSL::SSL Threads::Threads anl)

add_library(exactsplit_proto STATIC proto/protocol.proto)
protobuf_generate(TARGET exactsplit_proto PROTOC_OUT_DIR ${CMAKE_BINARY_DIR})
target_include_directories(exactsplit_proto SYSTEM PUBLIC ${CMAKE_BINARY_DIR})
target_link_libraries(exactsplit_proto PUBLIC protobuf::libprotobuf)
