package granary.client.keys;

/**
 * How far a payer has read its key log.
 *
 * @param awaitsUpgrade whether it has the whole log, but the member has yet to import what it paid under release 0.2
 * @param ready whether it has lately had the whole log, and so can pay
 * @param read how many uses it has
 * @param size how many the log had when an executor last proved that
 */
public record KeyProgress(boolean ready, boolean awaitsUpgrade, long read, long size) {}
