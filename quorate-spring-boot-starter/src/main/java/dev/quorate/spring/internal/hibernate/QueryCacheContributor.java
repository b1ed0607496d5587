package dev.quorate.spring.internal.hibernate;

import java.util.Collection;
import java.util.List;
import org.hibernate.boot.registry.StandardServiceRegistryBuilder;
import org.hibernate.cache.internal.TimestampsCacheEnabledImpl;
import org.hibernate.cache.spi.TimestampsCacheFactory;
import org.hibernate.cache.spi.TimestampsRegion;
import org.hibernate.cfg.CacheSettings;
import org.hibernate.engine.spi.SharedSessionContractImplementor;
import org.hibernate.service.spi.ServiceContributor;

/** Makes the query cache miss for every query of a table that an undo can change. */
public final class QueryCacheContributor implements ServiceContributor {
  @Override
  public void contribute(StandardServiceRegistryBuilder registryBuilder) {
    TimestampsCacheFactory factory = (cache, region) -> new UndoAwareTimestamps(region);
    registryBuilder.getSettings().putIfAbsent(CacheSettings.QUERY_CACHE_FACTORY, factory);
  }

  private static final class UndoAwareTimestamps extends TimestampsCacheEnabledImpl {
    UndoAwareTimestamps(TimestampsRegion region) {
      super(region);
    }

    @Override
    public boolean isUpToDate(
        String[] tables, Long timestamp, SharedSessionContractImplementor session) {
      return isUpToDate(List.of(tables), timestamp, session);
    }

    @Override
    public boolean isUpToDate(
        Collection<String> tables, Long timestamp, SharedSessionContractImplementor session) {
      return MappingIntegrator.findDatabases(session.getFactory()).areExcluded(tables)
          && super.isUpToDate(tables, timestamp, session);
    }
  }
}
