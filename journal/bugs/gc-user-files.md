# `gc` removed users' files

**Found by** an independent tester (`gc_removes_user_files`).

**Symptom.** Files below `footers/` and `audit/` of a store in a project's directory were gone. `cluster up` emptied `leases/` of a copied store likewise.

**Cause.** Every file below those prefixes counted as an object.

**Fix.** `gc` checks the key's form and the header, and `cluster up` the form of a lease.

**Test.** `test_keeps_files_that_are_no_objects_of_the_store` and `test_copy_does_not_use_the_leases_of_the_original`.

**Cost.** One read for each removal. An object with a corrupt header stays, with a warning.
