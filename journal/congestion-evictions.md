# Healthy members were evicted on a congested network (K18)

**Found by** a developer who limited loopback to 1 Gbit/s: a job of 70M x 500 on 8 healthy workers needed a second epoch. With 1M x 500,
`--memory-limit 4GiB`, small jobs beside it and 300 Mbit/s for all 8 together, the jobs had 24 further epochs, and the large one had not
finished after 99 s. With an MTU of 1,500 they had 22, and it took 88 s.

**Cause.** Congestion delays every link, and a few at random by seconds. Two late links from one sender evicted it, and a majority of
late links to one receiver marked that slow, whatever the other links showed. Each new epoch sent its tiles again, which added to the
congestion.

**Fix.** One slow member delays only one link of each peer. A member that has seen delays on two links, and on a quarter of its links,
within three failure timeouts says so in its heartbeats, and reports no slow peer. If as many of its peers say so, it neither reports a
peer nor calls itself slow. Both runs above then took 32 s without a further epoch (one run each, on a loaded machine).

At 200 Mbit/s with 3M x 500, members were still evicted, for failed links: the queue held about 27 of loopback's 64 KiB segments, and
the kernel timed connections out. Listeners now limit segments to 8,960 bytes. That run went from 9 further epochs, unfinished after
105 s, to none in 71 s.

**Test.** `EvictionTest.KeepsAllMembersOfACongestedNetwork`, `PeerLinksTest.DoesNotBlameItselfOrAPeerForCongestion` and
`SocketTest.LimitsSegmentsOnLoopbackToJumboFrames`.

**Cost.** A heartbeat has one more field. A slow link is noticed up to three failure timeouts after congestion ends. Two members with slow
links count as congestion for a peer with fewer than 12 links, so a small cluster keeps both. Smaller segments may cost throughput on loopback,
which the loaded machine was too noisy to measure.

**Limit.** Small jobs share the congested link, and took up to 9 s at 300 Mbit/s and 26 s at 200.
Marks for processor speed on 1,000 machines, slow starts
and the two timeouts on 270 machines, which K18 also lists, need many machines and were not investigated.
