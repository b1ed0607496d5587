package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.QuorateClient;
import java.io.File;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.junit.jupiter.api.Test;

class ShadingTest {
  /** A new dependency of the client needs a relocation in the POM of quorate-sdk. */
  @Test
  void sdkHasNoClassOutsideItsPackage() throws Exception {
    File sdk =
        new File(QuorateClient.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    try (JarFile jar = new JarFile(sdk)) {
      assertThat(jar.stream().map(JarEntry::getName).filter(name -> name.endsWith(".class")))
          .contains("dev/quorate/shaded/io/netty/channel/Channel.class")
          .allMatch(name -> name.startsWith("dev/quorate/"));
    }
  }

  /** Netty would fall back to NIO silently if it did not find the renamed library. */
  @Test
  void relocatedNativeTransportLoadsOnLinux() throws Exception {
    Class<?> epoll = Class.forName("dev.quorate.shaded.io.netty.channel.epoll.Epoll");

    assertThat(epoll.getMethod("isAvailable").invoke(null))
        .isEqualTo(System.getProperty("os.name").equals("Linux"));
  }
}
