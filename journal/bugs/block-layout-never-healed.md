# Searches on a full disk read their input again for ever

**Found by** a run on 24 machines, after a power loss.

**Symptom.** Each search read 64 GB of input, moved 3.5 GB of blocks, and stored almost none. A search with another manifest fetched blocks that no holder had.

**Cause and fix.** Unused blocks could not be evicted, and polls reported incomplete groups as complete. See [the decision](../block-layouts.md).

**Tests.** `test_repeated_searches_replace_incomplete_column_groups`, `test_search_with_another_manifest_fetches_no_block`, and three of `BlockStoreTest`.
