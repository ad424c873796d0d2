package io.seglog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A codec that a broker loaded at its first batch would be lost for good without descriptors. */
@EnabledOnOs(OS.LINUX)
class CodecLoadingTest {
  @RegisterExtension final ClusterExtension cluster = new ClusterExtension(3);

  @Test
  void loadsNativeCodecsBeforeTheFirstCompressedBatch() throws IOException {
    Long pid = cluster.readState().brokers().getFirst().pid();

    assertThat(Files.readString(Path.of("/proc/" + pid + "/maps")))
        .contains("libsnappyjava", "libzstd-jni", "liblz4-java");
  }
}
