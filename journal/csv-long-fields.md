# Long fields in the first records refused valid CSV

**Found by** an independent tester of the connectors, as a lead: files with row numbers, trailing delimiters or
multiline fields were refused if a field of hundreds of KiB came early.

**Cause.** The sample for the header was sized by lines, so it could end inside the first row. And under a wrong
delimiter the lines of a quoted field are records, which outnumbered the true ones.

**Fix.** From reader version 4, the sample grows to 4 MiB unless it has 100 records, and to 12 MiB unless it has three.
A delimiter under which all records are regular wins over any other.

**Test.** `test_csv_structure.py`: fields of 300 KiB and 3 MiB in four layouts.

**Cost.** Up to 12 MiB for the sample of such a file.
