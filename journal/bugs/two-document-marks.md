# Two `---` lines hid the rest of a settings or scenario file

**State:** fixed.

**Found by:** a model-run outside test of the operator's tools, which saw it once.

**How it showed:** after two `---` lines in a row, the settings were ignored with no message, and `sim` exited 0 without the scenario's expectations.

**Cause:** the YAML library stops at an empty document. Both readers asked it whether another one follows.

**Fix:** `textfile.OneDocument` blanks the marks for both, and names the line on which a second document has content.

**Test:** the cases "two rulers" and "line 4" in `internal/node/settings_test.go`, and "two marks" in `internal/lab/scenario`.

**Cost:** none.

**What failed:** nothing else was tried.
