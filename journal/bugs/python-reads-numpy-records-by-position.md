# Python read NumPy's records by position

- **Found by:** an independent test of the clients
- **How it showed:** Records with the fields `dst` and `src`, in that order, were saved with their ends swapped.
- **Cause:** A record has neither `keys` nor `_fields`, so it passed for a plain pair.
- **Fix:** A record whose `dtype` names `src` or `dst` is read by those names.
- **Test:** `test_numpy_records_are_read_by_the_names_of_their_fields`
- **Cost:** None.
