# Idle connections between healthy workers were reset

**Found by** an independent tester, among the reasons for the epochs of 1,008 workers. It recurred once after the other fixes, between two workers of one machine.

**Cause.** Inferred from the reset and from the kernel's `TCPAbortOnTimeout`, and not reproduced on purpose. Keep-alive probes began after 60 s, but `TCP_USER_TIMEOUT` was 30 s. So one unanswered probe reset the connection,
which ended the epoch. That machine had sent 50,000 probes. Why one went unanswered on loopback is unknown.

**Fix.** Probes begin after half of the timeout, so that five precede it. In 280 s of later jobs, none of 24 machines aborted a connection.

**Test.** `SocketTest.SendsSeveralKeepAliveProbesWithinTheTimeout`.

**Cost.** Four times as many probes. An idle connection to a silent host ends after 30 s instead of 70.
