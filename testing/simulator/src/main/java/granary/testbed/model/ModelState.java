package granary.testbed.model;

import granary.protocol.keys.log.KeyUse;
import granary.protocol.register.Account;
import granary.protocol.register.Hold;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterRecord;
import granary.protocol.register.ReturnedPayment;
import granary.protocol.register.TicketUse;
import granary.protocol.state.Entry;
import granary.protocol.transaction.HoldId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Every version of every record, every entry, and every use of a payment key. */
public final class ModelState {
    private final Map<RecordKey, NavigableMap<Long, Optional<RegisterRecord>>> versions = new LinkedHashMap<>();
    private final Map<HoldId, Hold> holds = new LinkedHashMap<>();
    private final Map<RecordKey, TicketUse> tickets = new LinkedHashMap<>();
    private final Map<RecordKey, ReturnedPayment> returns = new LinkedHashMap<>();
    private final Map<Integer, List<Entry>> feeds = new HashMap<>();
    private final Map<Long, List<Entry>> chains = new HashMap<>();
    private final Map<Long, List<Entry>> blocks = new HashMap<>();
    private final Map<RecordKey.OfKeyLog, List<KeyUse>> keyLogs = new HashMap<>();
    private long changedHeight;

    public Optional<RegisterRecord> at(RecordKey key, long height) {
        return Optional.ofNullable(versions.get(key))
                .map(history -> history.floorEntry(height))
                .flatMap(Map.Entry::getValue);
    }

    public Optional<RegisterRecord> latest(RecordKey key) {
        return at(key, Long.MAX_VALUE);
    }

    public Optional<Account> account(long number, long height) {
        return at(new RecordKey.OfAccount(number), height).map(Account.class::cast);
    }

    public List<RegisterRecord> all(long height) {
        return versions.keySet().stream()
                .flatMap(key -> at(key, height).stream())
                .toList();
    }

    public List<Entry> entriesOfMember(int member) {
        return Collections.unmodifiableList(feeds.getOrDefault(member, List.of()));
    }

    public List<Entry> entriesOfAccount(long number) {
        return Collections.unmodifiableList(chains.getOrDefault(number, List.of()));
    }

    public List<Entry> entriesOfBlock(long height) {
        return Collections.unmodifiableList(blocks.getOrDefault(height, List.of()));
    }

    public List<KeyUse> usesIn(RecordKey.OfKeyLog log) {
        return Collections.unmodifiableList(keyLogs.getOrDefault(log, List.of()));
    }

    /** The last height at which any record changed. */
    public long changedHeight() {
        return changedHeight;
    }

    public void put(RegisterRecord record, long height) {
        write(record.key(), Optional.of(record), height);
        if (record instanceof Hold hold) {
            holds.put(hold.id(), hold);
        } else if (record instanceof TicketUse use) {
            tickets.put(use.key(), use);
        } else if (record instanceof ReturnedPayment payment) {
            returns.put(payment.key(), payment);
        }
    }

    void remove(Hold hold, long height) {
        write(hold.key(), Optional.empty(), height);
        holds.remove(hold.id());
    }

    void remove(TicketUse use, long height) {
        write(use.key(), Optional.empty(), height);
        tickets.remove(use.key());
    }

    void remove(ReturnedPayment payment, long height) {
        write(payment.key(), Optional.empty(), height);
        returns.remove(payment.key());
    }

    void add(Entry entry) {
        feeds.computeIfAbsent(entry.member(), _ -> new ArrayList<>()).add(entry);
        chains.computeIfAbsent(entry.account(), _ -> new ArrayList<>()).add(entry);
        blocks.computeIfAbsent(entry.height(), _ -> new ArrayList<>()).add(entry);
    }

    void add(RecordKey.OfKeyLog log, KeyUse use) {
        keyLogs.computeIfAbsent(log, _ -> new ArrayList<>()).add(use);
    }

    Collection<TicketUse> tickets() {
        return tickets.values();
    }

    Collection<ReturnedPayment> returns() {
        return returns.values();
    }

    Collection<Hold> holds() {
        return holds.values();
    }

    private void write(RecordKey key, Optional<RegisterRecord> record, long height) {
        versions.computeIfAbsent(key, _ -> new TreeMap<>()).put(height, record);
        changedHeight = height;
    }
}
