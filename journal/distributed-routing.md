# Routing rows whose columns other members hold

**Problem.** At full size a holder counts 160M rows, and in each of the guess's five steps only 2 to 4 columns of them. The previous router kept a 4-byte
node for each row, and read every split's column. The budget was 0.14 GB sent by each worker, which is 7 bits for each row and holder, and 3 bytes of
memory a row.

## Design

A row's path is one bit for each level, in dense planes. A shard's state also lists the splits whose bits are valid, by a digest of the rules from the root.
A new tree keeps the splits that it shares, so a refuted guess costs only the changed subtree.

| Step | Who | Work |
|---|---|---|
| A node's rows | Anyone with the planes above | AND of the planes, for 256 or 512 rows at once. Siblings merge first, so a whole level is free |
| A split's bits | The column's holder | Compare, and `pext` by the node's rows |
| A level's plane | The shard's member | `pdep` of each column's reply. It then serves all holders one cached reply |
| Segments | Each holder | Up to 8 planes make one byte, which serves as the node index |

Filtered rows are in no node. Their bins may differ between workers, and would misalign the compressed bits. Above 32 nodes of one column, a lookup for each
row replaces the masks, and the shard's member reads the column itself.

These options were only estimated:

| Option | Why not |
|---|---|
| The split's holder sends its bit to all 23 others | 460 MB from one worker for each level that its column wins |
| One dense bit for each row and split, so that the holder needs no state | A strong feature splits 16 nodes of a level: 320 MB from one worker |
| Immutable planes, keyed by the tree down to their level | After a refutation every step would send all deeper planes again |
| Compact bits for each node, as in a wavelet tree | Each step would expand every node again, 0.7 ns a row for 31 |
| The shard's member fetches the blocks of anchor and score columns | One holder would send 200 MB a column. The member builds them from its input instead, and keeps them |

Classes are planes too. In treatment order only the label's plane, and a filter's, is not constant over most chunks of 1,024 rows.

## Anchors

The fingerprint's anchors are 16 incompressible bits a row: 0.3 GB from each worker. So column sums are stored as a small block for each stripe, under the
digest of the classes and the anchor columns, and `prepare` computes them. A new label, filter or set of anchor columns pays once.

## Measurements

8 one-thread workers at 1 GiB in one row group, realistic 16M x 128 with 256 bins, a forced guess and 4 passes, on a busy Ice Lake. One run each, with equal digests.

| Search after `prepare` | MB sent |
|---|---|
| The first, when `prepare` stored no sums | 404 |
| Later ones | 191 to 244 |
| The first, with sums from `prepare`, which then sends 252 instead of 27 | 248 |

I had estimated 0.02 ns a row for decoding a plane with a tag for each word. It took 5% of that job, and masks 3%. A tag for each chunk, merged siblings and the
cached reply halved both. All per-row preparation at a holder then took about 2.4 ns for each row and step, half of it in the segments.
