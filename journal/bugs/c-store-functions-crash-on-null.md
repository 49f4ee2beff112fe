# Six C functions crashed on NULL

**Found by** an independent tester (a model) of the bindings.

**Symptom.** The functions that open, purge and import into a receipt store, and `pullwire_row_list_append`, did not
return `PULLWIRE_INVALID_ARGUMENT`.

**Cause.** They dereferenced a handle or an output parameter without the check.

**Fix.** They check it before they have any effect.

**Test.** `CApi.StoreFunctionsRefuseNull` and `CustomStore.RefusesANullOutput`.

**Cost.** None.
