package granary.protocol.stripe;

import granary.protocol.batch.BatchCode;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Host;
import granary.protocol.request.OpenRequest;
import granary.protocol.request.Request;
import granary.protocol.verify.Fault;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * One read of a stripe. Each holder sends its shard with the manifest that it has. A manifest that more than f seats offer is true, and
 * is tried at once. Once everybody has been asked, the others are tried too, in the order of their support. So 20 true shards and one
 * true manifest are enough, whatever the other holders send. A holder may offer only one manifest, which bounds the tries.
 *
 * <p>A seat's leaver is asked too, while it is linked.
 */
final class StripeRead<T> implements Request {
    /** After so many timeouts every storage node has been asked for its shard, and a reader tries manifests that few of them offer. */
    private static final int PATIENT_TIMEOUTS = 3;

    /** After so many timeouts, storage nodes that lack the manifest are asked for their shards all the same. */
    private static final int LAST_RESORT_TIMEOUTS = 4;

    /** What is known of one manifest. */
    private static final class Offer {
        final StripeManifest manifest;
        final Set<NodeId> supporters = new HashSet<>();

        /** Whether each shard that has been hashed matches. */
        final Map<Peer, Boolean> matches = new HashMap<>();

        boolean tried;

        Offer(StripeManifest manifest) {
            this.manifest = manifest;
        }
    }

    private record Attempt<T>(Map<Peer, Boolean> matches, boolean hadEnough, Optional<T> checked) {}

    private final StripeReader reader;
    private final Host host;
    private final long number;
    private final long firstEpoch;
    private final long height;
    private final Hash digest;
    private final boolean blocksOnly;
    private final StripeReader.Listener<T> listener;
    private final OpenRequest open;
    private final Map<Peer, ShardAssembly> arriving = new HashMap<>();
    private final Map<Peer, Shard> shards = new LinkedHashMap<>();
    private final Map<StripeManifest, Offer> offers = new LinkedHashMap<>();
    private final Set<Peer> askedLeavers = new HashSet<>();
    private final Set<Peer> lacking = new HashSet<>();
    private int timeoutsPassed;
    private boolean doubted;
    private boolean trying;

    StripeRead(StripeReader reader, long height, Hash digest, boolean blocksOnly, StripeReader.Listener<T> listener) {
        this.reader = reader;
        this.height = height;
        this.digest = digest;
        this.blocksOnly = blocksOnly;
        this.listener = listener;
        host = reader.host;
        number = host.random().nextLong();
        firstEpoch = reader.epoch().number();
        open = reader.requester.open(this);
    }

    void start() {
        reader.reads.put(number, this);
        open.start();
    }

    void cancel() {
        reader.reads.remove(number);
        open.cancel();
    }

    @Override
    public List<NodeId> candidates() {
        return Request.inTurn(holders().nodes(), Math.floorMod(number, holders().size()));
    }

    @Override
    public int width(int timeouts) {
        if (trying) {
            return timeouts == 0 ? 1 : 0;
        }
        int enough = Math.max(reader.code.piecesNeeded(), holders().faults() + 1);
        // Each read of blocks waits for the one before, and they are small. So it asks enough holders never to wait for
        // a liar.
        return switch (timeouts) {
            case 0 -> blocksOnly ? enough + holders().faults() : enough;
            case 1 -> holders().faults();
            default -> holders().size();
        };
    }

    @Override
    public long bytes() {
        return DecodedStripe.FULL_BYTES / (blocksOnly ? 16 : 1);
    }

    @Override
    public void sendTo(List<Peer> seats) {
        var asked = new ArrayList<>(seats);
        for (Peer peer : seats) {
            Guest leaver = Guest.leaver(seatOf(peer));
            if (host.network().isConnected(leaver)) {
                asked.add(leaver);
                askedLeavers.add(leaver);
            }
        }
        host.network()
                .sendToAll(
                        asked,
                        new StorageMessage.ShardRequest(
                                number,
                                height,
                                blocksOnly,
                                timeoutsPassed >= LAST_RESORT_TIMEOUTS && !offers.isEmpty()));
    }

    @Override
    public void timedOut() {
        if (!trying && ++timeoutsPassed >= PATIENT_TIMEOUTS) {
            tryBest();
            doubt();
        }
    }

    void receive(Peer sender, StorageMessage.ShardPart part) {
        if ((!open.awaits(sender) && !askedLeavers.contains(sender)) || part.totalBytes() > reader.maxAnswerBytes()) {
            return;
        }
        Optional<byte[]> answer =
                arriving.computeIfAbsent(sender, _ -> new ShardAssembly()).add(part);
        if (answer.isEmpty()) {
            open.progressed(sender);
            return;
        }
        arriving.remove(sender);
        askedLeavers.remove(sender);
        boolean isSeated = open.answered(sender);
        boolean offered = part.totalBytes() > 0 && keep(sender, answer.get());
        if (isSeated && part.busyMillis() > 0) {
            open.busy(sender, part.busyMillis());
        } else if (isSeated && !offered) {
            lacking.add(sender);
            open.refused(sender);
        }
        tryBest();
        // With f holders silent, the others either vouch for a manifest, or so many of them lack one.
        if (lacking.size() >= reader.code.piecesNeeded()
                || (isPatient() && offers.values().stream().noneMatch(this::isVouchedFor))) {
            doubt();
        }
    }

    /** Returns whether the sender has now offered a manifest. One that had none may be asked again. */
    private boolean keep(Peer sender, byte[] answer) {
        Shard known = shards.get(sender);
        if (known != null && known.manifest() != null) {
            return true;
        }
        try {
            Shard shard = LayoutReader.decode(answer, Shard::read);
            shards.put(sender, new Shard(shard.manifest(), known == null ? shard.data() : known.data()));
            if (shard.manifest() != null) {
                offers.computeIfAbsent(shard.manifest(), Offer::new).supporters.add(seatOf(sender));
            }
            return shard.manifest() != null;
        } catch (MalformedException _) {
            host.monitor().blame(sender, Fault.BAD_PIECE);
            return false;
        }
    }

    private void tryBest() {
        if (trying || !isOpen()) {
            return;
        }
        Optional<Offer> best = offers.values().stream()
                .filter(offer -> !offer.tried && (isVouchedFor(offer) || isPatient()) && shardsLacking(offer) <= 0)
                .max(Comparator.comparingInt(offer -> offer.supporters.size()));
        if (best.isEmpty()) {
            if (!open.awaitsAny()) {
                open.widen(width(0));
            }
            return;
        }
        Offer offer = best.get();
        var atHand = new LinkedHashMap<>(shards);
        var matches = new HashMap<>(offer.matches);
        boolean isVouchedFor = isVouchedFor(offer);
        trying = true;
        host.workers().runInBackground(() -> attempt(offer.manifest, isVouchedFor, atHand, matches), attempt -> {
            trying = false;
            if (isOpen()) {
                conclude(offer, attempt);
            }
        });
    }

    /** Runs as a task. */
    private Attempt<T> attempt(
            StripeManifest manifest, boolean isVouchedFor, Map<Peer, Shard> atHand, Map<Peer, Boolean> matches) {
        BatchCode code = reader.code;
        var bySeat = new TreeMap<Integer, Bytes>();
        atHand.forEach((sender, shard) -> {
            int seat = seatOf(sender).index();
            if (bySeat.size() < code.piecesNeeded()
                    && matches.computeIfAbsent(sender, _ -> manifest.matches(seat, shard.data(), blocksOnly, code))) {
                bySeat.put(seat, shard.data());
            }
        });
        return bySeat.size() < code.piecesNeeded()
                ? new Attempt<>(matches, false, Optional.empty())
                : new Attempt<>(
                        matches,
                        true,
                        DecodedStripe.of(code, manifest, bySeat, isVouchedFor, digest)
                                .flatMap(listener::check));
    }

    private void conclude(Offer offer, Attempt<T> attempt) {
        offer.matches.putAll(attempt.matches());
        offer.tried = attempt.hadEnough();
        if (attempt.checked().isPresent()) {
            host.monitor().count("stripes_read", 1);
            if (isVouchedFor(offer)) {
                finish(offer);
            }
            listener.found(attempt.checked().get());
        } else if (shardsLacking(offer) > 0) {
            open.widen(shardsLacking(offer));
        }
        tryBest();
    }

    /** Later reads ask the holders that have dissented last. A seat that may have changed hands meanwhile is not judged. */
    private void finish(Offer offer) {
        reader.reads.remove(number);
        open.finish();
        if (reader.epoch().number() != firstEpoch) {
            return;
        }
        shards.forEach((sender, shard) -> {
            boolean agrees = offer.manifest.equals(shard.manifest());
            if (agrees && !offer.matches.getOrDefault(sender, true)) {
                open.lied(sender, Fault.BAD_PIECE);
            } else if (agrees) {
                open.served(sender);
            } else {
                open.refused(sender);
            }
        });
    }

    private void doubt() {
        if (!doubted && isOpen()) {
            doubted = true;
            listener.doubted();
        }
    }

    /** How many more seats must send a shard before the manifest can have enough. */
    private int shardsLacking(Offer offer) {
        return reader.code.piecesNeeded()
                - (int) shards.keySet().stream()
                        .filter(sender -> offer.matches.getOrDefault(sender, true))
                        .map(StripeRead::seatOf)
                        .distinct()
                        .count();
    }

    private boolean isVouchedFor(Offer offer) {
        return offer.supporters.size() > holders().faults();
    }

    private boolean isPatient() {
        return timeoutsPassed >= PATIENT_TIMEOUTS
                || holders().nodes().stream().allMatch(seat -> shards.containsKey(seat) || lacking.contains(seat));
    }

    private boolean isOpen() {
        return reader.reads.containsKey(number);
    }

    private Committee holders() {
        return reader.epoch().storage();
    }

    private static NodeId seatOf(Peer holder) {
        return holder instanceof Guest leaver ? leaver.seat() : (NodeId) holder;
    }
}
