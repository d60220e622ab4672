# Stores' libraries misread the export

**Found by.** Independent tests.

**Symptom.** transformers 4 loaded 16 of a ViT's 24 tensors as random, accelerate refused the metadata, and a timm model had the member's
label names.

**Cause.** The export was the published file, with the in-memory names of transformers 5 and without `format`. `config.json` kept
`label_names`, which the timm wrapper prefers.

**Fix.** `save_pretrained` writes `model.safetensors` for every transformers model, as it did for a peft model. The published bytes are in
`fedmerge-model.safetensors`. Every key of the configuration that describes the classes is replaced, an attachment's too.

**Cost.** Such an export has twice the size, and no signature covers the converted file.

**Tests.** `test_from_pretrained_loads_the_export_of_a_grown_catalog` in tests/torch/test_member_deployment.py.
