# `prepare` with a filter stored blocks that served no other filter

It accepted every partial block with its own filter's checksum: those of freezing, which masks filtered values, and those of searches that
skipped row groups. It also wrote no bins for a stripe without counted rows. The next filter read all features again.

Accepting only complete blocks would rebuild those with invalid cells in filtered rows every time. So a preparation reads every row, and sets a
bit in its blocks' `rules_checksum`. It replaces partial blocks without that bit, whereas a search accepts both. The cost is a second read
of the features if a filtered `prepare` also freezes.
