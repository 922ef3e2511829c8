package granary.client.read;

import granary.client.answer.AccountReading;
import granary.client.answer.RecordReading;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.port.Clock;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.register.RegisterRecord;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Reads accounts and other records through the {@link VerifiedReader}, and gives them their types. An executor proves only
 * about 8,000 single records a second, so accounts and holds that are wanted together share a request and its proof.
 */
public final class RecordReader {
    /** The most keys that share a request. Its reply has about 60 kB. */
    private static final int KEYS_TOGETHER = 128;

    /** One caller's wait for a request that others share, which lasts until the last of their deadlines. */
    private final class Sharer {
        private final Consumer<Optional<AccountReading>> caller;
        private final Clock.Timer deadline;
        private boolean ended;

        Sharer(long timeoutMillis, Consumer<Optional<AccountReading>> caller) {
            this.caller = caller;
            deadline = clock.after(timeoutMillis, () -> end(Optional.empty()));
        }

        void end(Optional<AccountReading> answer) {
            if (!ended) {
                ended = true;
                deadline.cancel();
                caller.accept(answer);
            }
        }
    }

    private final VerifiedReader reads;
    private final Clock clock;
    private final boolean mayShare;
    private final Map<RecordKey, List<Sharer>> gathered = new LinkedHashMap<>();
    private long longestMillis;

    RecordReader(Epoch epoch, Clock clock, VerifiedReader reads) {
        this.reads = reads;
        this.clock = clock;
        mayShare = epoch.version() >= ProtocolVersions.THIRD;
    }

    public void account(long number, long timeoutMillis, Consumer<Optional<AccountReading>> answer) {
        reads.ask(
                new RecordQuery(new RecordKey.OfAccount(number)),
                timeoutMillis,
                found -> answer.accept(found.map(AccountReading::new)));
    }

    /** Reads an account together with the others that are asked for in this way before the client next looks at its clock. */
    public void accountWithOthers(long number, long timeoutMillis, Consumer<Optional<AccountReading>> answer) {
        if (!mayShare) {
            account(number, timeoutMillis, answer);
            return;
        }
        if (gathered.isEmpty()) {
            clock.after(0, this::askGathered);
        }
        gathered.computeIfAbsent(new RecordKey.OfAccount(number), _ -> new ArrayList<>(1))
                .add(new Sharer(timeoutMillis, answer));
        longestMillis = Math.max(longestMillis, timeoutMillis);
        if (gathered.size() == KEYS_TOGETHER) {
            askGathered();
        }
    }

    public <T extends RegisterRecord> void record(
            RecordKey key, Class<T> type, long timeoutMillis, Consumer<Optional<RecordReading<T>>> answer) {
        reads.ask(
                new RecordQuery(key),
                timeoutMillis,
                found -> answer.accept(found.map(proof -> new RecordReading<>(proof.record(type), proof))));
    }

    /** Answers with the proofs in the keys' order, or with none. They need not be under one seal. */
    public void records(List<RecordKey> keys, long timeoutMillis, Consumer<Optional<List<RecordProof>>> answer) {
        if (keys.isEmpty()) {
            answer.accept(Optional.of(List.of()));
            return;
        }
        int together = mayShare && keys.stream().allMatch(RecordReader::canBeShared) ? KEYS_TOGETHER : 1;
        var parts = new TreeMap<Integer, Optional<List<RecordProof>>>();
        for (int first = 0; first < keys.size(); first += together) {
            int place = first;
            ask(keys.subList(first, Math.min(keys.size(), first + together)), timeoutMillis, part -> {
                parts.put(place, part);
                if (parts.size() == Math.ceilDiv(keys.size(), together)) {
                    answer.accept(Optional.of(parts.values().stream()
                                    .flatMap(each -> each.orElse(List.of()).stream())
                                    .toList())
                            .filter(proofs -> proofs.size() == keys.size()));
                }
            });
        }
    }

    private static boolean canBeShared(RecordKey key) {
        return key instanceof RecordKey.OfAccount || key instanceof RecordKey.OfHold;
    }

    private void askGathered() {
        List<RecordKey> keys = List.copyOf(gathered.keySet());
        List<List<Sharer>> sharers = List.copyOf(gathered.values());
        long timeoutMillis = longestMillis;
        gathered.clear();
        longestMillis = 0;
        records(
                keys,
                timeoutMillis,
                found -> found.ifPresent(proofs -> {
                    for (int place = 0; place < proofs.size(); place++) {
                        var reading = Optional.of(new AccountReading(proofs.get(place)));
                        sharers.get(place).forEach(sharer -> sharer.end(reading));
                    }
                }));
    }

    private void ask(List<RecordKey> keys, long timeoutMillis, Consumer<Optional<List<RecordProof>>> answer) {
        if (keys.size() == 1) {
            reads.ask(new RecordQuery(keys.getFirst()), timeoutMillis, found -> answer.accept(found.map(List::of)));
        } else {
            reads.ask(new KeysQuery(keys), timeoutMillis, answer);
        }
    }
}
