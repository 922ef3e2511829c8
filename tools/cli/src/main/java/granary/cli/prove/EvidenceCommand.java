package granary.cli.prove;

import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.CommonOptions;
import granary.cli.terminal.ExitCode;
import granary.client.NodeQueries;
import granary.client.file.EvidenceFile;
import granary.client.file.HandoverFile;
import granary.protocol.crypto.HashDomain;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.verify.Verified;
import granary.runtime.SetupException;
import granary.runtime.disk.AtomicFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code evidence} commands list, export and verify the proofs of Byzantine behaviour that nodes keep. */
@Command(
        name = "evidence",
        description = "List the proofs of misbehaviour that nodes keep, each checked.",
        subcommands = {EvidenceCommand.ListAll.class, EvidenceCommand.Export.class, EvidenceCommand.Check.class})
public final class EvidenceCommand extends BaseCommand implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    /** A node that seems stopped is still asked, briefly, since it may have been started by hand. */
    private static final Duration TIMEOUT_IF_STOPPED = Duration.ofSeconds(5);

    @Override
    public Integer call() {
        return gather(common, null);
    }

    @Command(name = "list", description = "The same as evidence alone.")
    static final class ListAll extends BaseCommand implements Callable<Integer> {

        @Override
        public Integer call() {
            return gather(common, null);
        }
    }

    @Command(name = "export", description = "Write each item to a file that anybody can check.")
    static final class Export extends BaseCommand implements Callable<Integer> {

        @Parameters(paramLabel = "FOLDER", description = "Where to write the files.")
        Path folder;

        @Override
        public Integer call() {
            return gather(common, folder);
        }
    }

    @Command(name = "check", aliases = "verify", description = "Check an exported file, with no network.")
    static final class Check extends BaseCommand implements Callable<Integer> {

        @Mixin
        OfflineCheck check;

        @Override
        public Integer call() {
            return check.run(common, EvidenceFile::check, (file, known) -> {
                Epoch epoch = HandoverFile.carriedBy(check.text(), known).epoch();
                return new OfflineCheck.Proven(fields(file, epoch), sentence(file, epoch));
            });
        }
    }

    private static int gather(CommonOptions common, @Nullable Path folder) {
        try (LedgerAccess ledger = LedgerAccess.open(common.dir())) {
            var heard = new ArrayList<Peer>();
            Epoch epoch = ledger.newestEpoch();
            Collection<EvidenceFile> files = ask(ledger, heard::add);
            List<NodeId> seated = epoch.terms().seated();
            List<NodeId> silent =
                    seated.stream().filter(node -> !heard.contains(node)).toList();
            var items = new ArrayList<Map<String, Object>>();
            var lines = new ArrayList<String>();
            for (EvidenceFile file : files) {
                Map<String, Object> item = fields(file, epoch);
                lines.add(sentence(file, epoch));
                if (folder != null) {
                    item.put("file", export(file, epoch, folder).toString());
                    lines.add("  " + item.get("file"));
                }
                items.add(item);
            }
            int answered = seated.size() - silent.size();
            lines.add("%d of %d nodes answered, with %d items of evidence."
                    .formatted(answered, seated.size(), items.size()));
            List<String> gone = leavers(epoch)
                    .filter(leaver -> !heard.contains(leaver))
                    .map(leaver -> leaver.seat().toString())
                    .toList();
            if (!gone.isEmpty()) {
                lines.add("No leaver answered for " + String.join(", ", gone) + ".");
            }
            var shown = new LinkedHashMap<String, Object>();
            shown.put("evidence", items);
            shown.put("unanswered", silent.stream().map(NodeId::toString).toList());
            shown.put("unanswered_leavers", gone);
            common.print(shown, String.join("\n", lines));
            return answered == 0 ? ExitCode.UNKNOWN : ExitCode.DONE;
        }
    }

    /** Asks every node and leaver, and returns one item for each offence, however many nodes witnessed it. */
    private static Collection<EvidenceFile> ask(LedgerAccess ledger, Consumer<Peer> answered) {
        var queries = new NodeQueries(ledger.operator(), ledger.verifier());
        var asked = new LinkedHashMap<Peer, CompletableFuture<Optional<List<Verified<Evidence>>>>>();
        for (Peer node : Stream.concat(ledger.epoch().terms().seated().stream(), leavers(ledger.epoch()))
                .toList()) {
            Duration timeout = node instanceof NodeId seat && ledger.mayBeRunning(seat) ? TIMEOUT : TIMEOUT_IF_STOPPED;
            asked.put(node, queries.evidence(node, timeout).handle((items, _) -> Optional.ofNullable(items)));
        }
        var offences = new TreeMap<String, EvidenceFile>();
        asked.forEach((node, answer) -> answer.join().ifPresent(items -> {
            answered.accept(node);
            items.stream()
                    .map(item -> EvidenceFile.of(item, queries.verifier()))
                    .forEach(file -> offences.putIfAbsent(
                            file.evidence().offender() + " " + file.charge() + " " + file.epoch(), file));
        }));
        return offences.values();
    }

    private static Stream<Guest> leavers(Epoch epoch) {
        return epoch.seatsLeft().stream().map(Guest::leaver);
    }

    private static Path export(EvidenceFile file, Epoch epoch, Path folder) {
        String accused = file.evidence().offender().replace(':', '-');
        String tag = HashDomain.LEAF.hash(file.evidence()).toString().substring(0, 12);
        Path target = folder.resolve("%s-%s-%s.json".formatted(accused, file.kind(), tag));
        try {
            Files.createDirectories(folder);
            AtomicFile.write(target, file.toJson(epoch));
            return target;
        } catch (IOException e) {
            throw SetupException.unwritable(target, e);
        }
    }

    private static Map<String, Object> fields(EvidenceFile file, Epoch epoch) {
        var fields = new LinkedHashMap<String, Object>();
        fields.put("accused", file.evidence().offender());
        fields.put("owner", file.owner(epoch));
        fields.put("kind", file.kind());
        fields.put("charge", file.charge());
        fields.put("epoch", file.epoch());
        file.key(epoch).ifPresent(key -> fields.put("key", key.toString()));
        fields.put("historic", file.isHistoric(epoch));
        return fields;
    }

    private static String sentence(EvidenceFile file, Epoch epoch) {
        String sentence = "%s, run by %s, %s.".formatted(file.evidence().offender(), file.owner(epoch), file.charge());
        if (file.isHistoric(epoch)) {
            return sentence + " Retired keys could have made this up, so it convicts nobody.";
        }
        return epoch.number() == Epoch.FIRST_EPOCH
                ? sentence
                : sentence
                        + " That was in epoch %d%s."
                                .formatted(
                                        file.epoch(),
                                        file.key(epoch)
                                                .map(key -> ", with the key " + key)
                                                .orElse(""));
    }
}
