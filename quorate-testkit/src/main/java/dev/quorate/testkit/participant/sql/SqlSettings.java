package dev.quorate.testkit.participant.sql;

import dev.quorate.testkit.participant.ParticipantSettings;

/** The options of SQL participants. */
public record SqlSettings(ParticipantSettings participant, DatabaseSync sync) {}
