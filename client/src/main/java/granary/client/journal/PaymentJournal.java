package granary.client.journal;

import granary.client.GranaryClient;
import granary.client.answer.Answer;
import granary.client.trade.TradeException;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.genesis.Genesis;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import granary.runtime.SetupException;
import granary.runtime.disk.DataFolder;
import granary.runtime.disk.DiskFailedException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A payer's durable log of signed transactions by idempotency key, which lets a retry resend them and never pay twice.
 * It also stores their final answers and the floor. It is thread-safe. Its methods block. They throw
 * {@link DiskFailedException} once the disk has failed, and {@link UnreadableDataException} for a record that this
 * release cannot decode.
 */
public final class PaymentJournal implements AutoCloseable {
    /** Raise this number with any change that the last release would misread. */
    private static final int FORMAT = 4;

    private final JournalDisk disk;
    private final JournalMarks marks;
    private final JournalMemory memory;
    private final TaggedIds secretIds;
    private final Map<String, CompletableFuture<Void>> signing = new ConcurrentHashMap<>();
    private final AtomicLong durableFloor = new AtomicLong();
    private final Object firstSigning = new Object();
    private Runnable beforeFirstSigning = () -> {};
    private Runnable beforeEachSigning = () -> {};
    private long writtenFloor;

    private record JournalEntry(Hash request, List<Transaction> transactions) implements Encodable {
        static JournalEntry read(LayoutReader in) {
            return new JournalEntry(
                    Hash.read(in), in.each(in.i32(), each -> Transaction.parse(Bytes.wrap(each.sized()))));
        }

        @Override
        public void write(LayoutWriter out) {
            out.put(request).i32(transactions.size());
            transactions.forEach(transaction -> out.sized(transaction.bytes().array()));
        }
    }

    private PaymentJournal(
            Path folder, JournalDisk disk, Genesis genesis, boolean lost, MachineMemory machine, JournalPlace place) {
        this.disk = disk;
        byte[] storedFormat = disk.get(JournalTable.FORMAT.key().toArray());
        // The first journals had format 1, and no record of it.
        int format = storedFormat == null ? 1 : UnreadableDataException.decodeStored(storedFormat, LayoutReader::i32);
        byte[] network = disk.get(JournalTable.NETWORK.key().toArray());
        if (format != FORMAT && (storedFormat != null || network != null)) {
            throw new UnreadableDataException("it is in format " + format + ", and this release reads only format "
                    + FORMAT + ". Keep it, and go back to the release that wrote it");
        } else if (network == null) {
            byte[] salt = new byte[Hash.BYTES];
            new SecureRandom().nextBytes(salt);
            disk.sync(new Writes()
                    .put(JournalTable.SALT.key().toArray(), salt)
                    .put(JournalTable.GAP.key().toArray(), new JournalGap(0, lost, JournalGap.UNKNOWN).encode())
                    .put(
                            JournalTable.FORMAT.key().toArray(),
                            new LayoutWriter().i32(FORMAT).toArray())
                    .put(JournalTable.NETWORK.key().toArray(), genesis.network().encode()));
        } else if (!Arrays.equals(network, genesis.network().encode())) {
            throw new DiskFailedException("it belongs to another network");
        }
        byte[] floor = disk.get(JournalTable.FLOOR.key().toArray());
        writtenFloor = floor == null ? 0 : UnreadableDataException.decodeStored(floor, LayoutReader::i64);
        byte[] salt = disk.get(JournalTable.SALT.key().toArray());
        if (salt == null) {
            throw new UnreadableDataException("the secret of its ids is missing");
        }
        secretIds = new TaggedIds(UnreadableDataException.decodeStored(salt, Hash::read));
        // Every user can read this name. It is new in each boot, so that none can put a file there first.
        Hash secretInThisBoot = HashDomain.LEAF.hash(out -> out.raw(salt).i64(machine.boot()));
        marks = new JournalMarks(folder, disk, machine, secretInThisBoot.word0(), place, genesis.network());
        memory = new JournalMemory(folder, disk, marks, writtenFloor);
        durableFloor.set(writtenFloor);
        // A copy that lacks no signing passes for the journal, but may lack its last floor.
        raiseFloor(marks.count().floor());
    }

    /** Whether a journal was ever opened there. */
    public static boolean exists(Path folder) {
        return DataFolder.holdsData(folder);
    }

    /** Opens or creates the journal. Throws a {@link SetupException} if it is in use, damaged or unreadable. */
    public static PaymentJournal open(Path folder, Genesis genesis) {
        return open(folder, genesis, false, MachineMemory.LOCAL);
    }

    /** With {@code lost}, there has been a journal before, so one that has to be created recovers as a copy does. */
    public static PaymentJournal open(Path folder, Genesis genesis, boolean lost, JournalPlace place) {
        return open(folder, genesis, lost, MachineMemory.LOCAL, place);
    }

    public static PaymentJournal open(Path folder, Genesis genesis, boolean lost, MachineMemory machine) {
        return open(folder, genesis, lost, machine, new JournalPlace(folder, ""));
    }

    private static PaymentJournal open(
            Path folder, Genesis genesis, boolean lost, MachineMemory machine, JournalPlace place) {
        JournalDisk disk = null;
        try {
            disk = JournalDisk.open(folder);
            return new PaymentJournal(folder, disk, genesis, lost, machine, place);
        } catch (DiskFailedException | DiskDamagedException | UnreadableDataException e) {
            if (disk != null) {
                disk.close();
            }
            throw new SetupException("cannot use the journal in " + folder + ": " + e.getMessage(), e);
        }
    }

    public JournalMemory memory() {
        return memory;
    }

    /** Returns the ids that only this journal and its copies can make or recognise. */
    public TaggedIds secretIds() {
        return secretIds;
    }

    /**
     * Returns the transactions that were signed under this idempotency key. On the first call {@code sign} makes them,
     * and they are stored atomically; if it throws, the key stays unused. Calls with the same key take turns.
     *
     * @param request bytes that tell this request from any other
     * @throws KeyReusedException if the key was used for another request
     */
    public List<Transaction> signOnce(String key, byte[] request, Supplier<List<Transaction>> sign) {
        return signOnce(key, request, ChronoUnit.FOREVER::getDuration, sign);
    }

    /** Does the same, but throws a {@link TradeException} if its turn has not come in the time that is left. */
    public List<Transaction> signOnce(
            String key, byte[] request, Supplier<Duration> timeLeft, Supplier<List<Transaction>> sign) {
        Hash digest = HashDomain.LEAF.hash(request);
        var turn = new CompletableFuture<Void>();
        for (var other = signing.putIfAbsent(key, turn); other != null; other = signing.putIfAbsent(key, turn)) {
            awaitTurn(other, timeLeft.get());
        }
        try {
            byte[] stored = disk.get(place(JournalTable.SIGNED, key));
            if (stored == null) {
                return store(key, new JournalEntry(digest, List.copyOf(sign.get())))
                        .transactions();
            }
            // A small request with the key of a large one must not have all that one's transactions decoded.
            if (stored.length >= Hash.BYTES && !Hash.at(stored, 0).equals(digest)) {
                throw new KeyReusedException(key);
            }
            return UnreadableDataException.decodeStored(stored, JournalEntry::read)
                    .transactions();
        } finally {
            signing.remove(key);
            turn.complete(null);
        }
    }

    /** Has {@link #signOnce} take this step before it stores anything, until the step has once succeeded. */
    public void beforeFirstSigning(Runnable step) {
        synchronized (firstSigning) {
            beforeFirstSigning = step;
        }
    }

    /** Has {@link #signOnce} take this step whenever it is about to store something, after the one above and never two at once. */
    public void beforeEachSigning(Runnable step) {
        synchronized (firstSigning) {
            beforeEachSigning = step;
        }
    }

    public Optional<List<Transaction>> signed(String key) {
        return find(key).map(JournalEntry::transactions);
    }

    /** Returns the first idempotency key that has been used and does not sort before this one, by their UTF-8 bytes. */
    public Optional<String> firstKeyFrom(String lowest) {
        // No byte of UTF-8 is this high.
        byte[] until = JournalTable.SIGNED.key().u8(0xff).toArray();
        return disk.scan(place(JournalTable.SIGNED, lowest), until, 1).stream()
                .findFirst()
                .map(row -> new String(row.key().array(), 1, row.key().length() - 1, StandardCharsets.UTF_8));
    }

    /**
     * Stores notes durably and atomically, for a payer whose keys depend on each other. They replace earlier notes. A
     * note can be read before it is synced, so the caller must serialize its own reads and writes.
     */
    public void writeNotes(Map<String, ? extends Encodable> notes) {
        memory.syncSigned(writesFor(notes));
    }

    /** Does the same for notes that record no signing. They may be written before the journal has looked at the ledger. */
    public void writeObservations(Map<String, ? extends Encodable> notes) {
        disk.sync(writesFor(notes));
    }

    public <T> Optional<T> note(String key, Function<LayoutReader, T> read) {
        return Optional.ofNullable(disk.get(place(JournalTable.NOTE, key)))
                .map(bytes -> UnreadableDataException.decodeStored(bytes, read));
    }

    /** Returns the transaction's final answer, if one is stored. */
    public Optional<Answer> answer(TransactionKey key) {
        return new StoredAnswers(disk).find(key);
    }

    /** Submits the transactions that have no final answer stored, and returns an answer for each one, in order. */
    public List<Answer> send(GranaryClient client, List<Transaction> transactions, Duration timeout) {
        var filed = new StoredAnswers(disk);
        var answers = new ArrayList<CompletableFuture<Answer>>();
        var asked = new ArrayList<CompletableFuture<Answer>>();
        for (Transaction transaction : transactions) {
            var answer = new CompletableFuture<Answer>();
            answers.add(answer);
            filed.find(transaction.key()).ifPresentOrElse(answer::complete, () -> {
                asked.add(answer);
                client.submit(transaction, timeout, answer::complete);
            });
        }
        remember(asked.stream().map(CompletableFuture::join).toList());
        return answers.stream().map(CompletableFuture::join).toList();
    }

    /** Stores the final ones among these answers, which must have been verified. */
    public void remember(List<Answer> answers) {
        Writes writes = StoredAnswers.writesFor(answers);
        long height = answers.stream()
                .mapToLong(answer -> answer instanceof Answer.Saved saved
                        ? saved.receipt().seal().height()
                        : 0)
                .max()
                .orElse(0);
        if (!writes.changes().isEmpty()) {
            sync(writes, height);
        }
    }

    /** Returns the highest height that has been shown to anybody. Give it to a new client before its first read. */
    public long floor() {
        return durableFloor.get();
    }

    /** Durably raises the floor to a verified height. Call it before showing anything of that height. */
    public void raiseFloor(long height) {
        if (height > floor()) {
            sync(new Writes(), height);
        }
    }

    /** Completes when the journal is closed, or exceptionally when its disk fails. */
    public CompletableFuture<Void> ended() {
        return disk.ended();
    }

    @Override
    public void close() {
        disk.close();
    }

    private static void awaitTurn(CompletableFuture<Void> other, Duration timeout) {
        try {
            other.copy()
                    .orTimeout(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS)
                    .join();
        } catch (CompletionException _) {
            throw new TradeException(
                    TradeException.Reason.UNANSWERED, "an earlier request with this key is still being signed");
        }
    }

    private Optional<JournalEntry> find(String key) {
        return Optional.ofNullable(disk.get(place(JournalTable.SIGNED, key)))
                .map(bytes -> UnreadableDataException.decodeStored(bytes, JournalEntry::read));
    }

    private JournalEntry store(String key, JournalEntry entry) {
        synchronized (firstSigning) {
            beforeFirstSigning.run();
            beforeFirstSigning = () -> {};
            beforeEachSigning.run();
        }
        memory.syncSigned(new Writes().put(place(JournalTable.SIGNED, key), entry.encode()));
        return entry;
    }

    private void sync(Writes writes, long height) {
        disk.await(begin(writes, height));
        marks.raiseFloor(height);
        durableFloor.accumulateAndGet(height, Math::max);
    }

    /** This method is synchronized so that a lower floor is never written after a higher one. */
    private synchronized long begin(Writes writes, long height) {
        writtenFloor = Math.max(writtenFloor, height);
        return disk.begin(writes.put(
                JournalTable.FLOOR.key().toArray(),
                new LayoutWriter().i64(writtenFloor).toArray()));
    }

    private static Writes writesFor(Map<String, ? extends Encodable> notes) {
        var writes = new Writes();
        notes.forEach((key, note) -> writes.put(place(JournalTable.NOTE, key), note.encode()));
        return writes;
    }

    private static byte[] place(JournalTable table, String key) {
        return table.key().raw(key.getBytes(StandardCharsets.UTF_8)).toArray();
    }
}
