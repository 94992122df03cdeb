# A job's error named a file outside its token's prefixes

**Found by** an independent tester of access (`peer_names_files_outside_prefix`). After a directory had been replaced by a link, a peer reported an unlisted file behind it.

**Cause.** The comparison of views followed links without the token's scope, and its request did not carry the prefixes.

**Fix.** The request has them. A worker checks each differing or absent directory and file, and each selected link, before it looks behind it. It names a file only after it has opened it and checked
the descriptor, so a link that is switched meanwhile reveals no name. The refusal has the cause `forbidden`, which the sender no longer takes for a silent peer.

A first version checked only the directories that differed. The test showed that the job then succeeded if the link's target was a file, and so told a file from a directory.

**Test.** `test_peer_reveals_nothing_behind_a_link_that_leaves_the_prefixes`.

**Cost.** With a token, one resolution of links for each differing entry. A worker of release 0.6.0 ignores the prefixes.
