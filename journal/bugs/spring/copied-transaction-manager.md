# A copied bean lost its final fields

With `spring.kafka.producer.transaction-id-prefix`, Kafka listeners skipped every record. The starter replaces each transaction manager with a subclass, and
`ReflectionUtils.shallowCopyFieldState` omits final fields, such as `KafkaTransactionManager.producerFactory`. Spring's JDBC and JPA managers have none, so no test noticed.
`BeanCopies` now copies every instance field, for the managers and for the `@Async` interceptor, the only other copy. A proxy is no alternative, because the managers' public methods are final.

A lead in `PhaseTwoWorkers.startTask` was also right: if no worker thread could be created, the transaction's id stayed pending, and this instance never ran its command. The id is now removed.
