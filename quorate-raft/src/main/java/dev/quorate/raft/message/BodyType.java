package dev.quorate.raft.message;

/** The tag of a {@link MessageBody}. The ordinal is encoded, so new constants go at the end. */
enum BodyType {
  VOTE_REQUEST,
  VOTE_RESPONSE,
  APPEND_REQUEST,
  APPEND_RESPONSE,
  APPEND_REJECTION,
  SNAPSHOT_CHUNK,
  SNAPSHOT_RESPONSE,
  TIMEOUT_NOW,
  MEMBERSHIP_QUERY,
  REMOVAL_NOTICE,
  HALT_NOTICE
}
