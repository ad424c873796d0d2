# `seglog produce` stored garbled records of UTF-16 input

**Status:** fixed in 0.5 for input with a byte order mark. **Found by:** a model-run check.

**Cause:** Lines and keys are split at single bytes, so each record got half of a character. The command failed only at the last line.

**Fix:** Unless `--raw` is given, `LineReader` refuses the first line if it starts with that mark, so nothing is stored.

**Test:** `LineReaderTest.refusesUtf16UnlessRaw`.
