# DuckDB misread a CSV export whose first quoted name came late

- **Found by:** an independent test of exports and feeds.
- **How it showed:** A name with quotes came back with more of them, and one with a comma failed the query.
- **Cause:** Names were quoted only where they had to be. DuckDB found no quote in its sample, and took the file for one without quoting.
- **Fix:** Every name is quoted.
- **Test:** `CsvPartTest`.
