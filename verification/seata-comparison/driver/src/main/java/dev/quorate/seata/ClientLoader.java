package dev.quorate.seata;

import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Loads a private copy of Seata's client library. A copy has one connection per role and one thread
 * on each, which would otherwise limit the load before the servers do.
 */
final class ClientLoader extends URLClassLoader {
  private static final String CLIENT_PACKAGE = "dev.quorate.seata.client.";

  static {
    registerAsParallelCapable();
  }

  private ClientLoader() throws IOException {
    super(new URL[0], ClientLoader.class.getClassLoader());
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      addURL(Path.of(entry).toUri().toURL());
    }
  }

  static List<TransactionClient> connectClients(
      int clientCount, Databases databases, TransactionTracker tracker)
      throws IOException, ReflectiveOperationException {
    List<TransactionClient> clients = new ArrayList<>();
    Thread thread = Thread.currentThread();
    ClassLoader originalLoader = thread.getContextClassLoader();
    try {
      for (int index = 0; index < clientCount; index++) {
        ClientLoader loader = new ClientLoader();
        thread.setContextClassLoader(loader);
        clients.add(
            loader
                .loadClass(CLIENT_PACKAGE + "SeataClient")
                .asSubclass(TransactionClient.class)
                .getConstructor(Databases.class, TransactionTracker.class)
                .newInstance(databases, tracker));
      }
    } finally {
      thread.setContextClassLoader(originalLoader);
    }
    return clients;
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith("io.seata.") && !name.startsWith(CLIENT_PACKAGE)) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : findClass(name);
    }
  }
}
