# The output check misread safetensors headers

**Found by** an independent test of the clients and connectors.

**Symptom.** An initial model with the metadata `sample_count` made every second download fail with `output_exists`. An update
whose metadata was not the header's first entry, or held a brace, was still replaced; so was any update by `save_model`.

**Cause.** A regular expression on the first 64 KiB recognised updates, and every writer of tensor files was exempt.

**Fix.** The safetensors library reads the header. An update has `sample_count` and a `weight/` tensor, as `Update.load` requires.
Only `Update.save` replaces one.

**Cost.** A download over an existing safetensors file imports NumPy.

**Tests.** `test_update_of_another_writer_is_not_replaced` and `test_model_with_a_sample_count_in_its_metadata_is_no_update`.
