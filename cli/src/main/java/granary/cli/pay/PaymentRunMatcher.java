package granary.cli.pay;

import granary.client.trade.SafeText;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.References;
import granary.protocol.transaction.TransactionKey;
import granary.runtime.SetupException;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Recognises a payment file that was submitted before, so that paying it again resumes the earlier run. The same
 * payments, in any order and under any file name, are the same run. A file that only resembles an earlier one may be
 * its correction or next month's file. A wrong guess would pay twice or not at all, so the user must then name the run.
 */
final class PaymentRunMatcher {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");
    private static final String SUFFIX = ".run";
    private static final DateTimeFormatter STAMP =
            DateTimeFormatter.ofPattern("uuuuMMdd-HHmmss-SSS").withZone(ZoneOffset.UTC);

    /** The stored record of a run's payments, as its file last listed them. */
    private record Manifest(String name, String source, long writtenMillis, boolean finished, List<Payment> payments) {}

    /** How an earlier run compares with the file, of whose payments it has {@code shared}. */
    private record Likeness(
            String name, String source, long writtenMillis, boolean finished, boolean same, long shared) {}

    /** The file's payments that a run has made or still may, and when it signed first and last, or 0 if it never has. */
    private record Share(String name, List<PaymentAttempt> sent, long firstMillis, long lastMillis) {
        List<PaymentAttempt> paid() {
            return sent.stream()
                    .filter(attempt -> attempt.state() == PaymentAttempt.State.SETTLED)
                    .toList();
        }

        String inWords() {
            String when = lastMillis == 0 ? "" : " It last signed at " + Instant.ofEpochMilli(lastMillis) + ".";
            return "To go on with a run, add --run %s: of these rows it has sent %,d, and is known to have paid %,d.%s"
                    .formatted(name, sent.size(), paid().size(), when);
        }
    }

    private record Pair(long from, long to) {
        Pair(Payment payment) {
            this(payment.from(), payment.to());
        }
    }

    private final Path folder;
    private final String source;
    private final List<Payment> payments;
    private final Optional<ForgottenRuns> forgotten;
    private final Optional<JournalledRuns> journalled;
    private @Nullable List<Likeness> alike;

    /** The caller must hold the folder's journal open, which keeps other processes out. */
    PaymentRunMatcher(Path folder, Path file, List<PaymentRow> rows) {
        this(folder, file, rows, Optional.empty());
    }

    PaymentRunMatcher(Path folder, Path file, List<PaymentRow> rows, Optional<ForgottenRuns> forgotten) {
        this(folder, file, rows, forgotten, Optional.empty());
    }

    PaymentRunMatcher(
            Path folder,
            Path file,
            List<PaymentRow> rows,
            Optional<ForgottenRuns> forgotten,
            Optional<JournalledRuns> journalled) {
        this.forgotten = forgotten;
        this.journalled = journalled;
        this.folder = folder;
        source = file.toAbsolutePath().normalize().toString();
        payments = rows.stream().map(PaymentRow::payment).toList();
    }

    static boolean existIn(Path folder) {
        return Files.isDirectory(folder) && !files(folder).isEmpty();
    }

    boolean has(String name) {
        return NAME.matcher(name).matches()
                && (isRecorded(filedAs(name))
                        || forgotten.filter(runs -> runs.has(name)).isPresent());
    }

    /** Returns the name under which the run is on file, or else in the journal. A run that has been recovered may have two. */
    String filedAs(String name) {
        return forgotten
                .filter(_ -> !isOnFile(name))
                .flatMap(runs -> Stream.concat(
                                files(folder).stream().map(PaymentRunMatcher::nameOf), journalledNames().stream())
                        .filter(other -> runs.fingerprintOf(other) == runs.fingerprintOf(name))
                        .findFirst())
                .orElse(name);
    }

    /** A file with no readable row resembles the runs that were read from its path, and those whose path is lost. */
    boolean resemblesARun() {
        return payments.isEmpty()
                ? files(folder).stream().anyMatch(file -> read(file).source().equals(source))
                        || Stream.concat(journalledNames().stream(), forgottenNames().stream())
                                .anyMatch(name -> !isOnFile(filedAs(name)))
                : !alike().isEmpty();
    }

    static String requireName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new SetupException("a run's name has up to 64 letters, digits, dots and dashes");
        }
        return name;
    }

    /**
     * Returns the name of the run that has exactly these payments, or a new name. Throws if a run only resembles the
     * file.
     */
    String recognise() {
        var nearestLast = new ArrayList<>(alike());
        nearestLast.sort(Comparator.comparing(Likeness::same)
                .thenComparing(run -> !run.finished())
                .thenComparingLong(Likeness::writtenMillis)
                .thenComparingLong(Likeness::shared));
        if (nearestLast.isEmpty()) {
            return STAMP.format(Instant.now());
        }
        Likeness nearest = nearestLast.getLast();
        requireNoRival(nearest);
        if (nearest.same()) {
            return nearest.name();
        }
        throw new SetupException("""
                this file is like that of the %s run %s, read from %s, but not the same, so nothing more was signed.
                If it is that file, edited, add --run %s: what was paid then is not paid again.
                If these are all new payments, add --run and a new name.""".formatted(
                        nearest.finished() ? "finished" : "unfinished",
                        nearest.name(),
                        SafeText.of(nearest.source()),
                        nearest.name()));
    }

    /**
     * Other runs may have sent the file's payments too: earlier ones with rows that recur, or one of another copy of the
     * journal. Only the user knows which of them was this file, so all are shown and none is advised.
     */
    private void requireNoRival(Likeness nearest) {
        Set<Payment> asked = Set.copyOf(payments);
        Share own = shareOf(nearest.name(), asked);
        List<Share> rivals = Stream.concat(
                        journalledNames().stream(), forgotten.stream().flatMap(runs -> runs.names().stream()))
                .filter(other -> !isOneRun(other, nearest.name()))
                .map(this::filedAs)
                .distinct()
                .map(other -> shareOf(other, asked))
                .filter(other -> isRival(other, nearest, own))
                .sorted(Comparator.comparingLong(Share::lastMillis).reversed())
                .toList();
        if (!rivals.isEmpty()) {
            throw new SetupException("""
                    this file is like more than one run, so nothing more was signed. Name the one that has paid it, or a new one.
                    Rows that only other runs have paid are then paid once more.
                    """
                    + Stream.concat(rivals.stream(), Stream.of(own))
                            .map(Share::inWords)
                            .collect(Collectors.joining("\n")));
        }
    }

    /** A run of exactly this file knew, when it began to sign, of all that came before it. */
    private boolean isRival(Share other, Likeness nearest, Share own) {
        long sinceMillis = nearest.same() ? own.firstMillis() : 0;
        if (wasOnlyRefused(other.name())) {
            return !nearest.finished()
                    && own.paid().isEmpty()
                    && forgotten.orElseThrow().signedSince(other.name(), own.firstMillis());
        }
        Set<Payment> settled = nearest.same() ? paidInFull(own) : Set.of();
        return other.sent().stream()
                .anyMatch(attempt ->
                        attempt.key().id().timeMillis() >= sinceMillis && !settled.contains(attempt.payment()));
    }

    /** Rows that are alike are separate payments, so one that is paid does not stand for the rest. */
    private Set<Payment> paidInFull(Share run) {
        Map<Payment, Long> asked = counted(payments);
        Map<Payment, Long> paid =
                counted(run.paid().stream().map(PaymentAttempt::payment).toList());
        paid.entrySet().removeIf(row -> row.getValue() < asked.getOrDefault(row.getKey(), 0L));
        return paid.keySet();
    }

    private Share shareOf(String name, Set<Payment> asked) {
        var byKey = new LinkedHashMap<TransactionKey, PaymentAttempt>();
        journalled.ifPresent(runs -> runs.names().stream()
                .filter(other -> isOneRun(other, name))
                .flatMap(runs::transactions)
                .forEach(transaction -> byKey.put(transaction.key(), runs.attempt(transaction))));
        forgotten.ifPresent(runs -> runs.attemptsOf(name).forEach(attempt -> byKey.put(attempt.key(), attempt)));
        return new Share(
                name,
                byKey.values().stream()
                        .filter(attempt -> attempt.binds() && asked.contains(attempt.payment()))
                        .toList(),
                byKey.keySet().stream()
                        .mapToLong(key -> key.id().timeMillis())
                        .min()
                        .orElse(0),
                byKey.keySet().stream()
                        .mapToLong(key -> key.id().timeMillis())
                        .max()
                        .orElse(0));
    }

    private boolean isOneRun(String first, String second) {
        return forgotten
                .map(runs -> runs.fingerprintOf(first) == runs.fingerprintOf(second))
                .orElse(first.equals(second));
    }

    /** Writes the run's manifest to disk. It must be called before anything is signed. */
    void note(String name, boolean finished) {
        var out = new LayoutWriter()
                .text(source)
                .i64(System.currentTimeMillis())
                .flag(finished)
                .i32(payments.size());
        for (Payment payment : payments) {
            out.i64(payment.from()).i64(payment.to()).i64(payment.transfer().amount());
            References.write(out, payment.reference());
            out.sized(payment.memo().array());
        }
        Path partial = folder.resolve("partial");
        try {
            Files.write(partial, out.toArray());
            Folders.sync(partial);
            Files.move(partial, folder.resolve(name + SUFFIX), StandardCopyOption.ATOMIC_MOVE);
            Folders.sync(folder);
            Folders.sync(folder.resolveSibling("."));
        } catch (IOException e) {
            throw new SetupException("cannot write in " + folder + ": " + e, e);
        }
    }

    /** The comparison reads every run, so it is made only once. */
    private List<Likeness> alike() {
        if (alike == null) {
            alike = compare();
        }
        return alike;
    }

    private List<Likeness> compare() {
        Map<Payment, Long> counts = counted(payments);
        Set<Pair> pairs = payments.stream().map(Pair::new).collect(Collectors.toSet());
        var found = new ArrayList<Likeness>();
        manifests().forEach(run -> {
            boolean mayBeEdited = !run.finished() || run.source().equals(source);
            if (wasOnlyRefused(run.name())
                    || Stream.concat(run.payments().stream(), forgottenPayments(run.name()).stream())
                            .anyMatch(payment -> counts.containsKey(payment)
                                    || (mayBeEdited && pairs.contains(new Pair(payment))))) {
                boolean same = counted(run.payments()).equals(counts) && !mayBeChance(run.name());
                long shared =
                        run.payments().stream().filter(counts::containsKey).count();
                found.add(new Likeness(run.name(), run.source(), run.writtenMillis(), run.finished(), same, shared));
            }
        });
        return found;
    }

    /** What the journal or the ledger shows of a run may be only a part of its file, so it counts as unfinished. */
    private Stream<Manifest> manifests() {
        return Stream.of(
                        files(folder).stream().map(PaymentRunMatcher::read),
                        journalled.stream()
                                .flatMap(runs -> runs.names().stream().flatMap(name -> unlisted(runs, name).stream())),
                        forgotten.stream()
                                .flatMap(runs -> runs.names().stream())
                                .filter(name -> !isRecorded(filedAs(name)))
                                .map(name -> new Manifest(name, "the ledger", 0, false, forgottenPayments(name))))
                .flatMap(Function.identity());
    }

    /** Returns the run as the journal has it, unless its manifest lists all that it has paid or may yet pay. */
    private Optional<Manifest> unlisted(JournalledRuns runs, String name) {
        String filed = filedAs(name);
        if (isOnFile(filed)) {
            var listed = new HashSet<>(read(folder.resolve(filed + SUFFIX)).payments());
            if (runs.transactions(name)
                    .filter(transaction -> !listed.contains(Payment.in(transaction)))
                    .noneMatch(transaction -> runs.attempt(transaction).binds())) {
                return Optional.empty();
            }
        }
        List<Payment> signed = runs.transactions(name)
                .map(runs::attempt)
                .filter(attempt -> attempt.state() != PaymentAttempt.State.EXPIRED)
                .map(PaymentAttempt::payment)
                .toList();
        return Optional.of(new Manifest(filed, "the journal", 0, false, signed));
    }

    private List<String> journalledNames() {
        return journalled.map(JournalledRuns::names).orElse(List.of());
    }

    private List<String> forgottenNames() {
        return forgotten.map(ForgottenRuns::allNames).orElse(List.of());
    }

    private boolean isRecorded(String name) {
        return isOnFile(name) || journalledNames().contains(name);
    }

    /** A refusal shows its payer and no more, so any file of that payer resembles a lost run of which nothing settled. */
    private boolean wasOnlyRefused(String name) {
        return !isOnFile(name)
                && forgotten.filter(runs -> runs.wasOnlyRefused(name)).isPresent();
    }

    private boolean mayBeChance(String name) {
        return !isOnFile(name)
                && forgotten.filter(runs -> runs.mayBeChance(name)).isPresent();
    }

    private List<Payment> forgottenPayments(String name) {
        return forgotten.map(runs -> runs.paymentsOf(name)).orElse(List.of());
    }

    private boolean isOnFile(String name) {
        return !Files.notExists(folder.resolve(name + SUFFIX));
    }

    private static String nameOf(Path manifest) {
        String name = manifest.getFileName().toString();
        return name.substring(0, name.length() - SUFFIX.length());
    }

    private static Map<Payment, Long> counted(List<Payment> payments) {
        return payments.stream().collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
    }

    private static List<Path> files(Path folder) {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(SUFFIX)).toList();
        } catch (IOException e) {
            throw new SetupException("cannot read " + folder + ": " + e, e);
        }
    }

    private static Manifest read(Path file) {
        try {
            return LayoutReader.decode(
                    Files.readAllBytes(file),
                    in -> new Manifest(
                            nameOf(file),
                            new String(in.sized(), StandardCharsets.UTF_8),
                            in.i64(),
                            in.flag(),
                            in.each(in.i32(), PaymentRunMatcher::payment)));
        } catch (IOException | MalformedException e) {
            throw new SetupException(
                    "cannot tell whether " + file + " has these payments, so name the run with --run: " + e, e);
        }
    }

    private static Payment payment(LayoutReader in) {
        return new Payment(
                new Operation.Transfer(in.i64(), in.i64(), in.i64()), References.read(in), Bytes.wrap(in.sized()));
    }
}
