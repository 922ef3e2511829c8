package granary.protocol.genesis;

/**
 * How many more faults one layer can tolerate before it loses its quorum.
 *
 * @param ready the number of nodes that are ready. Any other node counts as one of the faults that the layer survives
 * @param working the number that do their part for new transfers, though they may still lack older history
 */
public record FaultMargin(Committee committee, long ready, long working) {
    /** The result is below zero when the layer has more faults than it is built for. */
    public long faultsToSpare() {
        return committee.faults() - (committee.size() - ready);
    }

    /**
     * Returns how many more nodes can stop before the layer does. The result is below zero once the layer has stopped.
     */
    public long nodesToSpare() {
        return working - committee.liveQuorum();
    }

    public boolean hasQuorum() {
        return nodesToSpare() >= 0;
    }
}
