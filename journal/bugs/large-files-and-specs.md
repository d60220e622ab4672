# Files at and beyond the documented limits

**Found by** an independent test.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A model passed as `--spec`, `--config`, `--key-file` or `--members-file` ended in `MemoryError`. | `read_text_file` had no limit. | It refuses a file above 128 MiB before it reads. |
| `catalog add --file` took 55 times the size of a table with 100 columns. | Each cell was an object. | A row is one string, and only the selected column becomes cells. |
| A federation with 4,096 tensors accepted no update. | A descriptor held six entries per tensor, but a layer needs up to seven, and the classifier more. | It holds eight. |
| `merge_updates` called an existing file missing at the limit on open files. | safetensors reports every failure to open a file so. | The file is opened again, which raises the real error. |

**Cost.** A table's row is split once for each pass over the rows.

**Tests.** `tests/formats/test_large_files.py`.
