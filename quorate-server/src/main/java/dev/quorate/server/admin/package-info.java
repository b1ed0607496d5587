/** The operator's protocol: requests, status records and the client that sends them. */
@NullMarked
package dev.quorate.server.admin;

import org.jspecify.annotations.NullMarked;
