# A moment without file descriptors disabled a codec until the restart

**Status:** fixed.

**Found by:** the model-run storage check.

**Symptom:** A broker that got its first snappy batch while it could open no file refused all later ones with a permanent error.

**Cause:** Each codec extracted its native library at its first use, and the JVM never repeats a failed class initialization.

**Fix:** A broker loads all codecs before it listens.

**Failed attempts:** None.

**Cost:** A slightly longer start, and three mapped libraries.

**Test:** `CodecLoadingTest` failed without the fix and passes with it. The original reproduction passes.
