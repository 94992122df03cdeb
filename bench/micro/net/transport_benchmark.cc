#include <benchmark/benchmark.h>

#include <ctime>
#include <list>
#include <semaphore>

#include "net/address.h"
#include "net/peer/transport.h"

namespace exactsplit {
namespace {

// A Transport on loopback that releases `credits` once for each frame that it receives.
struct Endpoint {
  Endpoint(const Credentials& credentials, bool requires_tls, std::counting_semaphore<>& credits)
      : transport("127.0.0.1:0", credentials, {.requires_tls = requires_tls}),
        identity{transport.get_port(), "", format_address({"127.0.0.1", transport.get_port()})} {
    transport.start(identity, {[&credits](auto&&...) { credits.release(); }, [](auto&&...) {}});
  }

  Transport transport;
  WorkerIdentity identity;
};

// Reports the CPU time of both ends, the kernel's included.
void transfer_frames(benchmark::State& state) {
  constexpr int kWindowFrameCount = 8;
  const Credentials credentials = generate_credentials();
  std::counting_semaphore<> credits(kWindowFrameCount);
  Endpoint sender(credentials, state.range(0) != 0, credits);
  const Endpoint receiver(credentials, state.range(0) != 0, credits);
  const std::clock_t start_time = std::clock();
  while (state.KeepRunning()) {
    credits.acquire();
    sender.transport.send_frame(receiver.identity, Channel::kBulk, Bytes(100, 'h'), Bytes(state.range(1), 'p'));
  }
  const int64_t byte_count = state.iterations() * state.range(1);
  state.SetBytesProcessed(byte_count);
  state.counters["core_s_per_GB"] =
      static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC / (byte_count / 1e9);
}

// Times the first frame from one sender to each of many peers.
void contact_peers(benchmark::State& state) {
  const Credentials credentials = generate_credentials();
  std::counting_semaphore<> arrivals(0);
  std::list<Endpoint> peers;
  while (std::ssize(peers) < state.range(1)) peers.emplace_back(credentials, state.range(0) != 0, arrivals);
  while (state.KeepRunning()) {
    Endpoint sender(credentials, state.range(0) != 0, arrivals);
    for (const Endpoint& peer : peers) sender.transport.send_frame(peer.identity, Channel::kControl, "", "");
    for (size_t index = 0; index < peers.size(); ++index) arrivals.acquire();
  }
}

BENCHMARK(transfer_frames)
    ->ArgNames({"tls", "size"})
    ->ArgsProduct({{0, 1}, {50'000, 300'000, 2'000'000}})
    ->UseRealTime();
BENCHMARK(contact_peers)
    ->ArgNames({"tls", "peers"})
    ->ArgsProduct({{0, 1}, {1000}})
    ->Iterations(3)
    ->MeasureProcessCPUTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace exactsplit
