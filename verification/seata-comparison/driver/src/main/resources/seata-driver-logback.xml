<configuration>
  <appender name="STDERR" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %level %logger{0}: %msg %ex{1}%n</pattern>
    </encoder>
  </appender>
  <!-- These report that only loopback exists, and that the servers have stopped. -->
  <logger name="io.seata.common.util.NetUtil" level="OFF"/>
  <logger name="io.seata.discovery.registry.raft" level="OFF"/>
  <root level="${driver.log.level:-ERROR}">
    <appender-ref ref="STDERR"/>
  </root>
</configuration>
