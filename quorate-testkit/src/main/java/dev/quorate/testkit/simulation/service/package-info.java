/** Model databases and service instances, on the production client core. */
@NullMarked
package dev.quorate.testkit.simulation.service;

import org.jspecify.annotations.NullMarked;
