# The version 1.10 got the decision of 1.1 under a drafted job

**Found by** an independent tester (`k3_version_read_as_float`), from a limit in the specification. 2,023 of 20,000 rows got another version's offer.

**Cause.** `init` saw `1.1` beside `1.2.1`, so it knew that the column is text, but declared nothing. A later batch had only versions with one dot, and pandas stored floats.

**Fix.** `init` declares the type `text` for a categorical column that has both a fraction and a text that is no number, unless that would [change its rows or categories](drafted-text-changes-rows.md).
`apply` then refuses the floats.

**Limit.** A job that is written by hand, or whose versions all look like numbers, still needs the declaration: see [what no reader can tell](../undecidable-input.md).

**Test.** `test_draft_declares_text_so_that_a_batch_of_floats_is_refused`.

**Cost.** One more freeze of the categorical columns for each such column.
