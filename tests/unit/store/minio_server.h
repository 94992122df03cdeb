#pragma once

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <csignal>
#include <cstdlib>

#include "store/s3_client.h"
#include "unit/temporary_directory.h"

namespace exactsplit {

// Returns the test program's client, which is never destroyed. Its first request must follow the server's start.
inline const std::shared_ptr<S3Client>& get_test_s3_client() {
  static const auto* const client = new std::shared_ptr(create_input_s3_client());
  return *client;
}

constexpr const char* kTestBucket = "test-bucket";

inline void set_s3_test_variables() {
  for (const char* name : {"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "MINIO_ROOT_USER", "MINIO_ROOT_PASSWORD"}) {
    ::setenv(name, "exactsplit-test", 1);
  }
  for (const char* name : {"MINIO_UPDATE", "MINIO_CALLHOME_ENABLE", "MINIO_BROWSER"}) ::setenv(name, "off", 1);
  for (const char* name : {"AWS_SESSION_TOKEN", "EXACTSPLIT_INSTANCE_CREDENTIALS"}) ::unsetenv(name);
  ::setenv("AWS_EC2_METADATA_DISABLED", "true", 1);
}

// A MinIO process on loopback with the empty bucket kTestBucket. The AWS_* variables of this process point to it.
class MinioServer {
 public:
  MinioServer() {
    const std::string address = fmt::format("127.0.0.1:{}", find_free_port());
    set_s3_test_variables();
    ::setenv("AWS_ENDPOINT_URL_S3", ("http://" + address).c_str(), 1);
    const std::filesystem::path data_directory = directory_.get_path() / "data";
    const std::filesystem::path certificate_directory = directory_.get_path() / "certificates";
    std::filesystem::create_directories(data_directory / kTestBucket);
    pid_ = ::fork();
    if (pid_ < 0) throw_internal("cannot fork: errno={}", errno);
    if (pid_ == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      ::execlp("minio", "minio", "server", "--quiet", "--certs-dir", certificate_directory.c_str(), "--address",
               address.c_str(), data_directory.c_str(), nullptr);
      std::perror("cannot execute minio");
      ::_exit(1);
    }
    std::ignore = get_test_s3_client()->list_objects({kTestBucket, ""});  // Retries until the server is ready.
  }
  MinioServer(const MinioServer&) = delete;
  MinioServer& operator=(const MinioServer&) = delete;
  ~MinioServer() {
    ::kill(pid_, SIGKILL);
    ::waitpid(pid_, nullptr, 0);
  }

 private:
  static uint16_t find_free_port() {
    asio::io_context context;
    return asio::ip::tcp::acceptor(context, {asio::ip::address_v4::loopback(), 0}).local_endpoint().port();
  }

  TemporaryDirectory directory_;
  pid_t pid_ = 0;
};

// Starts the test program's one server, unless it runs already.
inline void start_minio_server() { static const MinioServer server; }

}  // namespace exactsplit
