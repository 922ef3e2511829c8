package granary.migrate;

import granary.client.keys.KeyAnswer;
import granary.client.keys.KeyedNote;
import granary.client.keys.Note;
import granary.client.paidbefore.OldIds;
import granary.client.paidbefore.OldRequests;
import granary.gateway.keys.RequestNames;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.Transaction;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Imports the idempotency keys of a gateway of release 0.2.
 *
 * @param dataIn gives the gateway's data folder in a member's folder
 */
public record OldGateway(UnaryOperator<Path> dataIn) implements OldPayer {
    /** This ended the name of an entry that took the place of one that had never run. */
    private static final String SECOND_ENTRY = "\n";

    private static final int TRACES_AT_ONCE = 4096;

    /** All the ids of one request had one fingerprint and one time. */
    private record Request(long fingerprint, long timeMillis) {}

    /** The first transaction of a request, and the next place to try among those with its short fingerprint. */
    private record Head(long shortFingerprint, int index, Note.Earlier first) {}

    @Override
    public KeyLog log() {
        return KeyLog.REQUESTS;
    }

    @Override
    public String idKind() {
        return OldRequests.ID_KIND;
    }

    @Override
    public List<Path> journalsIn(Path dir) {
        return List.of(dataIn.apply(dir).resolve("journal"));
    }

    @Override
    public void importJournal(OldJournal journal, LogImport into) {
        var old = new OldRequests(into.secret(), into.ids());
        var names = new RequestNames(into.secret());
        into.write(journal.signed("")
                .filter(entry -> journal.signedUnder(entry.key() + SECOND_ENTRY).isEmpty())
                .flatMap(entry -> names
                        .notesOfOld(
                                old,
                                entry.key().replace(SECOND_ENTRY, ""),
                                names.fingerprint(entry.request()),
                                into
                                        .outcomes(
                                                journal,
                                                entry.transactions().stream()
                                                        .map(Transaction::key)
                                                        .toList())
                                        .stream()
                                        .map(OldOutcome::asNote)
                                        .toList())
                        .stream()));
    }

    /** A refusal that did not use its id is left out. It may be of a stranger's copy, and it moved nothing. */
    @Override
    public void importTraces(List<OldTrace> traces, LogImport into) {
        var names = new OldRequests(into.secret(), into.ids());
        Map<Request, List<Note.Earlier>> requests = traces.stream()
                .filter(trace -> trace.ended().outcome().filter(Outcome::usesId).isPresent())
                .sorted(Comparator.comparingInt(
                        trace -> OldIds.serialIn(trace.key().id())))
                .collect(Collectors.groupingBy(
                        trace -> new Request(
                                into.ids().fingerprintIn(trace.key()),
                                trace.key().id().timeMillis()),
                        LinkedHashMap::new,
                        Collectors.mapping(trace -> trace.ended().asNote(), Collectors.toList())));
        into.write(requests.values().stream()
                .flatMap(ran -> IntStream.range(1, ran.size())
                        .mapToObj(index -> new KeyedNote(
                                names.traceItem(ran.getFirst().transaction(), index),
                                KeyedNote.NO_CONTENT,
                                ran.get(index)))));
        requests.entrySet().stream()
                .map(request -> new Head(
                        request.getKey().fingerprint() >>> OldRequests.JOURNAL_BITS,
                        0,
                        request.getValue().getFirst()))
                .gather(Gatherers.windowFixed(TRACES_AT_ONCE))
                .forEachOrdered(heads -> place(heads, names, into));
    }

    /** Writes each head at the first free place of its short fingerprint, unless an earlier place has it. */
    private static void place(List<Head> heads, OldRequests names, LogImport into) {
        for (List<Head> left = heads; !left.isEmpty(); ) {
            Collection<Head> distinct = left.stream()
                    .collect(Collectors.toMap(Head::shortFingerprint, head -> head, (first, _) -> first))
                    .values();
            List<KeyedNote> notes = distinct.stream()
                    .map(head -> new KeyedNote(
                            names.trace(head.shortFingerprint(), head.index()), KeyedNote.NO_CONTENT, head.first()))
                    .toList();
            var taken = KeyAnswer.requireUsed(into.keys().write(notes, into.patience())).stream()
                    .collect(Collectors.toMap(use -> use.keys().getFirst(), use -> use));
            var next = new ArrayList<Head>();
            for (Head head : left) {
                KeyUse use = taken.get(names.trace(head.shortFingerprint(), head.index()));
                if (use == null || !Note.in(use).equals(Optional.of(head.first()))) {
                    next.add(new Head(head.shortFingerprint(), head.index() + 1, head.first()));
                }
            }
            left = next;
        }
    }
}
