package dev.quorate.jdbc.internal.proxy;

import static dev.quorate.jdbc.internal.proxy.ParameterRecorder.NO_LENGTH;
import static dev.quorate.jdbc.internal.proxy.ParameterRecorder.createArgument;
import static dev.quorate.jdbc.internal.proxy.ParameterRecorder.createStreamArgument;

import dev.quorate.jdbc.internal.capture.KeyRequest;
import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Parameters.Argument;
import dev.quorate.jdbc.internal.sql.Scripts;
import dev.quorate.jdbc.internal.transaction.WriteStep.Command;
import java.io.InputStream;
import java.io.Reader;
import java.math.BigDecimal;
import java.net.URL;
import java.sql.Array;
import java.sql.Blob;
import java.sql.Clob;
import java.sql.Connection;
import java.sql.Date;
import java.sql.NClob;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.sql.Ref;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.RowId;
import java.sql.SQLException;
import java.sql.SQLType;
import java.sql.SQLXML;
import java.sql.Time;
import java.sql.Timestamp;
import java.sql.Types;
import java.util.Calendar;
import org.jspecify.annotations.Nullable;

/** Records its parameters, so that each execution and each replay can bind them at any index. */
public final class LogicalPreparedStatement extends LogicalStatement implements PreparedStatement {
  private final String sql;
  private final KeyRequest keyRequest;
  private final ParameterRecorder parameters = new ParameterRecorder();

  /** A physical statement that only answers the metadata calls of this one. */
  private @Nullable PreparedStatement describedStatement;

  /** The highest index that needs no check by the driver; -1 before the first setter. */
  private int maxParameterIndex = -1;

  LogicalPreparedStatement(
      LogicalConnection connection,
      Connection handle,
      StatementOptions options,
      String sql,
      KeyRequest keyRequest) {
    super(connection, handle, options);
    this.sql = sql;
    this.keyRequest = keyRequest;
  }

  @Override
  Command createTextCommand(String text) throws SQLException {
    checkOpen();
    throw new SQLException("A prepared statement does not accept SQL text", "HY010");
  }

  @Override
  KeyRequest getBatchKeyRequest() {
    return keyRequest;
  }

  @Override
  public ResultSet executeQuery() throws SQLException {
    return runQuery(createCommand(), keyRequest);
  }

  @Override
  public int executeUpdate() throws SQLException {
    return Math.toIntExact(runUpdate(createCommand(), keyRequest, "executeUpdate"));
  }

  @Override
  public long executeLargeUpdate() throws SQLException {
    return runUpdate(createCommand(), keyRequest, "executeLargeUpdate");
  }

  @Override
  public boolean execute() throws SQLException {
    return runCommand(createCommand(), keyRequest);
  }

  @Override
  public void addBatch() throws SQLException {
    addBatchEntry(createCommand());
  }

  @Override
  public void clearParameters() throws SQLException {
    checkOpen();
    parameters.clearParameters();
  }

  @Override
  public ResultSetMetaData getMetaData() throws SQLException {
    return describeStatement().getMetaData();
  }

  @Override
  public ParameterMetaData getParameterMetaData() throws SQLException {
    return describeStatement().getParameterMetaData();
  }

  @Override
  public void close() throws SQLException {
    try (PreparedStatement ignored = describedStatement) {
      super.close();
    }
  }

  @Override
  public void setNull(int parameterIndex, int sqlType) throws SQLException {
    setArgument(
        parameterIndex,
        new Argument(null, (statement, index) -> statement.setNull(index, sqlType)));
  }

  @Override
  public void setNull(int parameterIndex, int sqlType, String typeName) throws SQLException {
    setArgument(
        parameterIndex,
        new Argument(null, (statement, index) -> statement.setNull(index, sqlType, typeName)));
  }

  @Override
  public void setBoolean(int parameterIndex, boolean value) throws SQLException {
    setArgument(
        parameterIndex,
        new Argument(
            Parameters.normalizeValue(value),
            (statement, index) -> statement.setBoolean(index, value)));
  }

  @Override
  public void setByte(int parameterIndex, byte value) throws SQLException {
    setArgument(
        parameterIndex,
        new Argument(
            Parameters.normalizeValue(value),
            (statement, index) -> statement.setByte(index, value)));
  }

  @Override
  public void setShort(int parameterIndex, short value) throws SQLException {
    setArgument(
        parameterIndex,
        new Argument(
            Parameters.normalizeValue(value),
            (statement, index) -> statement.setShort(index, value)));
  }

  @Override
  public void setInt(int parameterIndex, int value) throws SQLException {
    setArgument(
        parameterIndex,
        new Argument(
            Parameters.normalizeValue(value),
            (statement, index) -> statement.setInt(index, value)));
  }

  @Override
  public void setLong(int parameterIndex, long value) throws SQLException {
    setArgument(
        parameterIndex,
        new Argument(
            Parameters.normalizeValue(value),
            (statement, index) -> statement.setLong(index, value)));
  }

  @Override
  public void setFloat(int parameterIndex, float value) throws SQLException {
    setArgument(
        parameterIndex,
        new Argument(
            Parameters.normalizeValue(value),
            (statement, index) -> statement.setFloat(index, value)));
  }

  @Override
  public void setDouble(int parameterIndex, double value) throws SQLException {
    setArgument(
        parameterIndex,
        new Argument(
            Parameters.normalizeValue(value),
            (statement, index) -> statement.setDouble(index, value)));
  }

  @Override
  public void setBigDecimal(int parameterIndex, BigDecimal value) throws SQLException {
    setArgument(
        parameterIndex,
        createArgument(BigDecimal.class, value, true, PreparedStatement::setBigDecimal));
  }

  @Override
  public void setString(int parameterIndex, String value) throws SQLException {
    setArgument(
        parameterIndex, createArgument(String.class, value, true, PreparedStatement::setString));
  }

  @Override
  public void setNString(int parameterIndex, String value) throws SQLException {
    setArgument(
        parameterIndex, createArgument(String.class, value, true, PreparedStatement::setNString));
  }

  @Override
  public void setBytes(int parameterIndex, byte[] value) throws SQLException {
    setArgument(
        parameterIndex, createArgument(byte[].class, value, true, PreparedStatement::setBytes));
  }

  @Override
  public void setDate(int parameterIndex, Date value) throws SQLException {
    setArgument(
        parameterIndex, createArgument(Date.class, value, true, PreparedStatement::setDate));
  }

  @Override
  public void setDate(int parameterIndex, Date value, Calendar calendar) throws SQLException {
    Calendar zone = (Calendar) ParameterCopies.copyValue(calendar);
    setArgument(
        parameterIndex,
        createArgument(
            Date.class,
            value,
            false,
            (statement, index, copy) -> statement.setDate(index, copy, zone)));
  }

  @Override
  public void setTime(int parameterIndex, Time value) throws SQLException {
    setArgument(
        parameterIndex, createArgument(Time.class, value, true, PreparedStatement::setTime));
  }

  @Override
  public void setTime(int parameterIndex, Time value, Calendar calendar) throws SQLException {
    Calendar zone = (Calendar) ParameterCopies.copyValue(calendar);
    setArgument(
        parameterIndex,
        createArgument(
            Time.class,
            value,
            false,
            (statement, index, copy) -> statement.setTime(index, copy, zone)));
  }

  @Override
  public void setTimestamp(int parameterIndex, Timestamp value) throws SQLException {
    setArgument(
        parameterIndex,
        createArgument(Timestamp.class, value, true, PreparedStatement::setTimestamp));
  }

  @Override
  public void setTimestamp(int parameterIndex, Timestamp value, Calendar calendar)
      throws SQLException {
    Calendar zone = (Calendar) ParameterCopies.copyValue(calendar);
    setArgument(
        parameterIndex,
        createArgument(
            Timestamp.class,
            value,
            false,
            (statement, index, copy) -> statement.setTimestamp(index, copy, zone)));
  }

  @Override
  public void setURL(int parameterIndex, URL value) throws SQLException {
    setArgument(parameterIndex, createArgument(URL.class, value, true, PreparedStatement::setURL));
  }

  @Override
  public void setRowId(int parameterIndex, RowId value) throws SQLException {
    setArgument(
        parameterIndex, createArgument(RowId.class, value, true, PreparedStatement::setRowId));
  }

  @Override
  public void setRef(int parameterIndex, Ref value) throws SQLException {
    setArgument(parameterIndex, createArgument(Ref.class, value, true, PreparedStatement::setRef));
  }

  @Override
  public void setArray(int parameterIndex, Array value) throws SQLException {
    setArgument(
        parameterIndex, createArgument(Array.class, value, true, PreparedStatement::setArray));
  }

  @Override
  public void setSQLXML(int parameterIndex, SQLXML value) throws SQLException {
    setArgument(
        parameterIndex, createArgument(SQLXML.class, value, true, PreparedStatement::setSQLXML));
  }

  @Override
  public void setBlob(int parameterIndex, Blob value) throws SQLException {
    setArgument(
        parameterIndex, createArgument(Blob.class, value, true, PreparedStatement::setBlob));
  }

  @Override
  public void setBlob(int parameterIndex, InputStream stream) throws SQLException {
    setArgument(
        parameterIndex,
        createStreamArgument(InputStream.class, stream, NO_LENGTH, PreparedStatement::setBlob));
  }

  @Override
  public void setBlob(int parameterIndex, InputStream stream, long length) throws SQLException {
    setArgument(
        parameterIndex,
        createStreamArgument(
            InputStream.class,
            stream,
            length,
            (statement, index, copy) -> statement.setBlob(index, copy, length)));
  }

  @Override
  public void setClob(int parameterIndex, Clob value) throws SQLException {
    setArgument(
        parameterIndex, createArgument(Clob.class, value, true, PreparedStatement::setClob));
  }

  @Override
  public void setClob(int parameterIndex, Reader stream) throws SQLException {
    setArgument(
        parameterIndex,
        createStreamArgument(Reader.class, stream, NO_LENGTH, PreparedStatement::setClob));
  }

  @Override
  public void setClob(int parameterIndex, Reader stream, long length) throws SQLException {
    setArgument(
        parameterIndex,
        createStreamArgument(
            Reader.class,
            stream,
            length,
            (statement, index, copy) -> statement.setClob(index, copy, length)));
  }

  @Override
  public void setNClob(int parameterIndex, NClob value) throws SQLException {
    setArgument(
        parameterIndex, createArgument(NClob.class, value, true, PreparedStatement::setNClob));
  }

  @Override
  public void setNClob(int parameterIndex, Reader stream) throws SQLException {
    setArgument(
        parameterIndex,
        createStreamArgument(Reader.class, stream, NO_LENGTH, PreparedStatement::setNClob));
  }

  @Override
  public void setNClob(int parameterIndex, Reader stream, long length) throws SQLException {
    setArgument(
        parameterIndex,
        createStreamArgument(
            Reader.class,
            stream,
            length,
            (statement, index, copy) -> statement.setNClob(index, copy, length)));
  }

  @Override
  public void setObject(int parameterIndex, Object value) throws SQLException {
    setArgument(
        parameterIndex, createArgument(Object.class, value, true, PreparedStatement::setObject));
  }

  @Override
  public void setObject(int parameterIndex, Object value, int targetType) throws SQLException {
    setArgument(
        parameterIndex,
        createArgument(
            Object.class,
            value,
            ParameterRecorder.isSentUnchanged(value, targetType),
            (statement, index, copy) -> statement.setObject(index, copy, targetType)));
  }

  @Override
  public void setObject(int parameterIndex, Object value, int targetType, int scaleOrLength)
      throws SQLException {
    setArgument(
        parameterIndex,
        createArgument(
            Object.class,
            value,
            false,
            (statement, index, copy) ->
                statement.setObject(index, copy, targetType, scaleOrLength)));
  }

  @Override
  public void setObject(int parameterIndex, Object value, SQLType targetType) throws SQLException {
    setArgument(
        parameterIndex,
        createArgument(
            Object.class,
            value,
            false,
            (statement, index, copy) -> statement.setObject(index, copy, targetType)));
  }

  @Override
  public void setObject(int parameterIndex, Object value, SQLType targetType, int scaleOrLength)
      throws SQLException {
    setArgument(
        parameterIndex,
        createArgument(
            Object.class,
            value,
            false,
            (statement, index, copy) ->
                statement.setObject(index, copy, targetType, scaleOrLength)));
  }

  @Override
  public void setAsciiStream(int parameterIndex, InputStream stream) throws SQLException {
    setArgument(
        parameterIndex,
        createStreamArgument(
            InputStream.class, stream, NO_LENGTH, PreparedStatement::setAsciiStream));
  }

  @Override
  public void setAsciiStream(int parameterIndex, InputStream stream, int length)
      throws SQLException {
    setArgument(
        parameterIndex,
        createStreamArgument(
            InputStream.class,
            stream,
            length,
            (statement, index, copy) -> statement.setAsciiStream(index, copy, length)));
  }

  @Override
  public void setAsciiStream(int parameterIndex, InputStream stream, long length)
      throws SQLException {
    setArgument(
        parameterIndex,
        createStreamArgument(
            InputStream.class,
            stream,
            length,
            (statement, index, copy) -> statement.setAsciiStream(index, copy, length)));
  }

  @Override
  public void setBinaryStream(int parameterIndex, InputStream stream) throws SQLException {
    setArgument(
        parameterIndex,
        createStreamArgument(
            InputStream.class, stream, NO_LENGTH, PreparedStatement::setBinaryStream));
  }

  @Override
  public void setBinaryStream(int parameterIndex, InputStream stream, int length)
      throws SQLException {
    setArgument(
        parameterIndex,
        createStreamArgument(
            InputStream.class,
            stream,
            length,
            (statement, index, copy) -> statement.setBinaryStream(index, copy, length)));
  }

  @Override
  public void setBinaryStream(int parameterIndex, InputStream stream, long length)
      throws SQLException {
    setArgument(
        parameterIndex,
        createStreamArgument(
            InputStream.class,
            stream,
            length,
            (statement, index, copy) -> statement.setBinaryStream(index, copy, length)));
  }

  @Override
  public void setCharacterStream(int parameterIndex, Reader stream) throws SQLException {
    setArgument(
        parameterIndex,
        createStreamArgument(
            Reader.class, stream, NO_LENGTH, PreparedStatement::setCharacterStream));
  }

  @Override
  public void setCharacterStream(int parameterIndex, Reader stream, int length)
      throws SQLException {
    setArgument(
        parameterIndex,
        createStreamArgument(
            Reader.class,
            stream,
            length,
            (statement, index, copy) -> statement.setCharacterStream(index, copy, length)));
  }

  @Override
  public void setCharacterStream(int parameterIndex, Reader stream, long length)
      throws SQLException {
    setArgument(
        parameterIndex,
        createStreamArgument(
            Reader.class,
            stream,
            length,
            (statement, index, copy) -> statement.setCharacterStream(index, copy, length)));
  }

  @Override
  public void setNCharacterStream(int parameterIndex, Reader stream) throws SQLException {
    setArgument(
        parameterIndex,
        createStreamArgument(
            Reader.class, stream, NO_LENGTH, PreparedStatement::setNCharacterStream));
  }

  @Override
  public void setNCharacterStream(int parameterIndex, Reader stream, long length)
      throws SQLException {
    setArgument(
        parameterIndex,
        createStreamArgument(
            Reader.class,
            stream,
            length,
            (statement, index, copy) -> statement.setNCharacterStream(index, copy, length)));
  }

  @Override
  @Deprecated
  public void setUnicodeStream(int parameterIndex, InputStream stream, int length)
      throws SQLException {
    setArgument(
        parameterIndex,
        createStreamArgument(
            InputStream.class,
            stream,
            length,
            (statement, index, copy) -> statement.setUnicodeStream(index, copy, length)));
  }

  private Command createCommand() throws SQLException {
    checkOpen();
    return new Command(sql, parameters.copyParameters());
  }

  private void setArgument(int parameterIndex, Argument argument) throws SQLException {
    checkOpen();
    checkParameterIndex(parameterIndex);
    parameters.recordArgument(parameterIndex, argument);
  }

  /** Lets the driver reject or ignore a surplus parameter, which a capture would never bind. */
  private void checkParameterIndex(int parameterIndex) throws SQLException {
    if (getOptions().isCallable()) {
      return;
    } else if (maxParameterIndex < 0) {
      SqlSyntax syntax =
          getLogicalConnection().getParticipant().sessions().getDialect().getSyntax();
      maxParameterIndex = Scripts.findMaxParameterIndex(sql, syntax);
    }
    if (parameterIndex > maxParameterIndex) {
      Connection physical =
          getLogicalConnection().getHolder().getSession().getConnectionForSettings();
      try (PreparedStatement probe = physical.prepareStatement(sql)) {
        probe.setNull(parameterIndex, Types.VARCHAR);
      } catch (IndexOutOfBoundsException failure) { // SQLite's driver has no check of its own.
        throw new SQLException(
            "Parameter index " + parameterIndex + " exceeds the count of " + maxParameterIndex,
            "07009",
            failure);
      }
    }
  }

  private PreparedStatement describeStatement() throws SQLException {
    checkOpen();
    if (describedStatement == null || describedStatement.isClosed()) {
      describedStatement = borrowConnection().prepareStatement(sql);
    }
    return describedStatement;
  }
}
