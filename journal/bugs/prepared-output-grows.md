# Each `prepare --output` multiplied the output, and searches then exceeded their memory

**Found by** an independent tester (`prepare_output_grows_and_exceeds_memory`).

**Symptom.** 8.8 MB of blocks became 487 MB after five worker counts. A search took 199 MiB at a limit of 128.

**Cause.** A member downloaded all objects of a stripe at once, whatever their rows. It then uploaded their union with its own blocks, as a new object.

**Fix.** An object's name has its rows, and only requested blocks count for an upload. The member with a stripe's first row uploads the whole stripe, which serves any
plan. Objects are downloaded singly, each with a reservation. The same five runs leave 8.8 MB, and the search takes 75 MiB.

A review also found that the handlers of members' requests reserved nothing. All but one of each level now reserve a thread's scratch memory, or wait for that one.

**Test.** `test_repeated_preparation_multiplies_neither_output_nor_memory`, `JobExchangeTest.RunsOneHandlerAtATimeWithoutMemory`.

**Cost.** The rows of a divided stripe are binned twice. Stripes of `local://` files, and those that exceed a shard, are still uploaded in parts.
