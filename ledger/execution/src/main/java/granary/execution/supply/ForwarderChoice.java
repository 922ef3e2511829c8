package granary.execution.supply;

import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.message.StorageMessage.WantForwarding;
import granary.protocol.port.Host;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Chooses the holders that forward their pieces to this executor, and replaces each one that is down, slow or withholding.
 * A bad choice costs a round trip for each batch, and nothing else. See journal/chosen-forwarders.md.
 */
final class ForwarderChoice {
    /** A forwarder's piece that comes in time makes up for one part in so many of a missed one. */
    private static final int HITS_PER_MISS = 4;

    /** A forwarder is replaced once it has missed so many batches, which most others forwarded, without making up for them. */
    private static final int MAX_MISSES = 3;

    /** A forwarder that has sent nothing for this long also answers for the batches that only a few others forwarded. */
    private static final long SILENT_MILLIS = 2000;

    /** A forwarder that failed by sending nothing at all is tried again as late as one that has failed so many times. */
    private static final int FAILURES_PER_SILENCE = 4;

    /** The pieces of unordered batches whose arrival is remembered for each forwarder. */
    private static final int MAX_ARRIVALS_EACH = 1024;

    private static final class Forwarder {
        /** When its piece of each unordered batch came, oldest first. */
        final LinkedHashMap<Hash, Long> arrivedMillis = new LinkedHashMap<>();

        /** It answers for the batches whose first piece came after this time. */
        long dueMillis = Long.MAX_VALUE;

        /** When its last piece came, or else when it was told. */
        long heardMillis;

        int owedHits;
        boolean hasServed;
    }

    private final Host host;
    private final int count;
    private final Map<NodeId, Forwarder> chosen = new LinkedHashMap<>();

    /** The other holders, in the order in which those that have failed equally often will be tried. */
    private final List<NodeId> reserve = new ArrayList<>();

    private final Map<NodeId, Integer> failures = new HashMap<>();
    private final Map<NodeId, Boolean> told = new HashMap<>();
    private Epoch epoch;
    private int nextReminded;

    /** Executors begin at different places in one order of the holders, so that each holder has about as many to serve. */
    ForwarderChoice(Epoch epoch, Host host, int executor, int count) {
        this.epoch = epoch;
        this.host = host;
        this.count = count;
        int holders = epoch.storage().size();
        int stride = strideAmong(holders);
        for (int place = executor * count; reserve.size() < holders; place++) {
            reserve.add(NodeId.storage(place * stride % holders));
        }
        while (chosen.size() < count) {
            chosen.put(reserve.removeFirst(), new Forwarder());
        }
    }

    /** Neighbouring seats tend to restart together, so the order keeps them apart. */
    private static int strideAmong(int holders) {
        return IntStream.iterate(holders * 3 / 8, stride -> stride + 1)
                .filter(stride -> BigInteger.valueOf(stride)
                        .gcd(BigInteger.valueOf(holders))
                        .equals(BigInteger.ONE))
                .findFirst()
                .orElseThrow();
    }

    /** Holders remember a choice for one epoch. */
    void enter(Epoch next) {
        epoch = next;
        told.clear();
        failures.clear();
    }

    /** The holder may have restarted, or only now have entered this epoch. */
    void connected(NodeId holder) {
        told.remove(holder);
    }

    /** The batch has not been ordered yet. */
    void onPiece(NodeId holder, Hash batch) {
        Forwarder forwarder = chosen.get(holder);
        if (forwarder != null) {
            forwarder.heardMillis = host.clock().steadyMillis();
            forwarder.arrivedMillis.putIfAbsent(batch, host.clock().steadyMillis());
            if (forwarder.arrivedMillis.size() > MAX_ARRIVALS_EACH) {
                forwarder.arrivedMillis.pollFirstEntry();
            }
        }
    }

    /** A disperser can keep a batch from a third of the holders, and a flood can delay more. So a batch that few forwarded says little of the others. */
    void onOrdered(Hash batch) {
        long firstMillis = Long.MAX_VALUE;
        var missed = new ArrayList<Forwarder>();
        for (Forwarder forwarder : chosen.values()) {
            Long arrivedMillis = forwarder.arrivedMillis.remove(batch);
            if (arrivedMillis == null) {
                missed.add(forwarder);
            } else {
                firstMillis = Math.min(firstMillis, arrivedMillis);
                forwarder.owedHits = Math.max(0, forwarder.owedHits - 1);
                forwarder.hasServed = true;
            }
        }
        for (Forwarder forwarder : missed) {
            boolean standsOut = 2 * missed.size() < count || firstMillis - forwarder.heardMillis >= SILENT_MILLIS;
            if (firstMillis < Long.MAX_VALUE && firstMillis > forwarder.dueMillis && standsOut) {
                forwarder.owedHits += HITS_PER_MISS;
            }
        }
    }

    /**
     * Replaces the forwarders that have failed, and tells each holder of a change.
     *
     * @param full the holders whose pieces find no room. They stay chosen, and send nothing for now
     * @param late those whose pieces all come after their blocks. If most do, it is this node's link that is full
     */
    void review(Set<NodeId> full, Collection<NodeId> late) {
        if (epoch.version() < ProtocolVersions.THIRD) {
            return;
        }
        boolean isLinkFull = 2 * late.stream().filter(chosen::containsKey).count() > count;
        new LinkedHashMap<>(chosen).forEach((holder, forwarder) -> {
            boolean isSlow = forwarder.owedHits >= MAX_MISSES * HITS_PER_MISS || late.contains(holder);
            if (!host.network().isConnected(holder)) {
                replace(holder, 0, late);
            } else if (isSlow && !isLinkFull) {
                replace(holder, forwarder.hasServed ? 1 : FAILURES_PER_SILENCE, late);
            }
        });
        List<NodeId> holders = epoch.storage().nodes();
        nextReminded = (nextReminded + 1) % holders.size();
        for (NodeId holder : holders) {
            boolean wanted = chosen.containsKey(holder) && !full.contains(holder) && !late.contains(holder);
            tell(holder, wanted, holder.index() == nextReminded);
        }
    }

    /** While no other holder is linked, the failed one stays. */
    private void replace(NodeId failed, int asFailures, Collection<NodeId> late) {
        reserve.stream()
                .filter(holder -> host.network().isConnected(holder) && !late.contains(holder))
                .min(Comparator.comparingInt(holder -> failures.getOrDefault(holder, 0)))
                .ifPresent(next -> {
                    failures.merge(failed, asFailures, Integer::sum);
                    host.monitor().count("forwarders_replaced", 1);
                    reserve.remove(next);
                    reserve.add(failed);
                    chosen.remove(failed);
                    told.remove(next);
                    chosen.put(next, new Forwarder());
                });
    }

    /** One holder in turn is told what it should know already, in case that message was lost. */
    private void tell(NodeId holder, boolean wanted, boolean reminding) {
        if (!host.network().isConnected(holder)) {
            return;
        }
        boolean isNews = !Boolean.valueOf(wanted).equals(told.put(holder, wanted));
        if (isNews || reminding) {
            host.network().send(holder, new WantForwarding(wanted));
        }
        Forwarder forwarder = chosen.get(holder);
        if (isNews && forwarder != null) {
            forwarder.owedHits = 0;
            forwarder.heardMillis = host.clock().steadyMillis();
            forwarder.dueMillis =
                    wanted ? host.clock().steadyMillis() + epoch.timing().receiptDeadlineMillis() : Long.MAX_VALUE;
        }
    }
}
