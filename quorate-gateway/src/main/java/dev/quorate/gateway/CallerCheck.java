package dev.quorate.gateway;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Tells the service's certificate from the others that its authority has signed. */
record CallerCheck(List<String> callerNames) {
  /** Returns true for a connection in plain text, which only loopback permits. */
  boolean acceptsCaller(Channel channel) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    try {
      return tls == null
          || new LdapName(tls.engine().getSession().getPeerPrincipal().getName())
              .getRdns().stream()
                  .anyMatch(
                      part ->
                          part.getType().equals("CN")
                              && callerNames.contains(part.getValue().toString()));
    } catch (SSLPeerUnverifiedException | InvalidNameException _) {
      return false;
    }
  }
}
