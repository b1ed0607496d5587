package dev.quorate.gateway;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/** The PEM files with which the gateway and its service authenticate each other. */
record MutualTls(Path caCertificateFile, Path certificateFile, Path privateKeyFile) {
  /** Returns the context of a client. */
  SSLContext createContext() throws SSLException {
    return ((JdkSslContext) createServerContext()).context();
  }

  /** Returns a context that requires TLS 1.3 and a caller's certificate. */
  SslContext createServerContext() throws SSLException {
    return SslContextBuilder.forServer(certificateFile.toFile(), privateKeyFile.toFile())
        .trustManager(caCertificateFile.toFile())
        .sslProvider(SslProvider.JDK)
        .protocols("TLSv1.3")
        .clientAuth(ClientAuth.REQUIRE)
        .build();
  }
}
