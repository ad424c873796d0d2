package io.seglog.protocol.record;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.util.ReferenceCounted;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CompressionTest {
  @ParameterizedTest
  @EnumSource(names = {"SNAPPY", "LZ4", "ZSTD"})
  void namesTheLibraryOfAnAbsentCodec(Compression compression) throws Exception {
    URL[] requiredLibraries =
        Stream.of(Compression.class, ByteBuf.class, ReferenceCounted.class)
            .map(type -> type.getProtectionDomain().getCodeSource().getLocation())
            .toArray(URL[]::new);
    try (var loader = new URLClassLoader(requiredLibraries, ClassLoader.getPlatformClassLoader())) {
      Class<?> isolatedClass = loader.loadClass(Compression.class.getName());
      Method requireAvailable = isolatedClass.getMethod("requireAvailable");
      requireAvailable.invoke(isolatedClass.getField("GZIP").get(null));

      assertThatThrownBy(
              () -> requireAvailable.invoke(isolatedClass.getField(compression.name()).get(null)))
          .cause()
          .hasMessageContaining("needs the library " + compression.getLibraryName());
    }
  }
}
