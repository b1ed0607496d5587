package dev.quorate.gateway;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsParameters;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;

/** The PEM files with which the gateway and its service authenticate each other. */
record MutualTls(Path caCertificateFile, Path certificateFile, Path privateKeyFile) {
  SSLContext createContext() throws SSLException {
    JdkSslContext context =
        (JdkSslContext)
            SslContextBuilder.forServer(certificateFile.toFile(), privateKeyFile.toFile())
                .trustManager(caCertificateFile.toFile())
                .sslProvider(SslProvider.JDK)
                .build();
    return context.context();
  }

  /** Returns a configuration that requires TLS 1.3 and a caller's certificate. */
  HttpsConfigurator createConfigurator() throws SSLException {
    return new HttpsConfigurator(createContext()) {
      @Override
      public void configure(HttpsParameters connection) {
        SSLParameters parameters = getSSLContext().getDefaultSSLParameters();
        parameters.setProtocols(new String[] {"TLSv1.3"});
        parameters.setNeedClientAuth(true);
        connection.setSSLParameters(parameters);
      }
    };
  }
}
