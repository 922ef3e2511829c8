package granary.cli.operate;

import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.PruningOptions;
import granary.member.ceremony.ApplicantKeys;
import granary.member.ceremony.PublicFiles;
import granary.member.charter.AmendmentDraft;
import granary.member.charter.MemberChange;
import granary.member.charter.Newcomer;
import granary.member.charter.TermsChange;
import granary.protocol.charter.AmendmentRefusal;
import granary.protocol.charter.Horizon;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.genesis.Seat;
import granary.protocol.membership.Directory;
import granary.protocol.verify.Verifier;
import granary.runtime.SetupException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code charter draft} command writes an unsigned amendment for the network's next epoch. */
@Command(
        name = "draft",
        description = "Any member: write an amendment. What no option names stays as it is, and most may be repeated.")
final class CharterDraftCommand extends BaseCommand implements Callable<Integer> {
    @Option(
            names = "--out",
            required = true,
            paramLabel = "FILE",
            description = "The new file to send to every member.")
    Path out;

    @Option(names = "--newcomer", paramLabel = "FILE", description = "Seat the node that 'charter newcomer' described.")
    List<Path> newcomerFiles = new ArrayList<>();

    @Option(names = "--expel", paramLabel = "LAYER:INDEX", description = "Leave a seat vacant.")
    List<NodeId> expelled = new ArrayList<>();

    @Option(
            names = "--shrink",
            paramLabel = "LAYER=N",
            description = "Keep only the first N seats of ordering or execution.")
    Map<Layer, Integer> sizes = new TreeMap<>();

    @Option(
            names = "--capacity",
            paramLabel = "N",
            description = "The most transfers a second. Each reservation keeps its share.")
    @Nullable
    Integer capacity;

    @Option(
            names = "--reservation",
            paramLabel = "MEMBER=N",
            description = "Transfers a second that are kept for a member.")
    Map<String, Integer> reservations = new TreeMap<>();

    @Option(
            names = "--disperser",
            paramLabel = "MEMBER=NODE",
            description = "A member's disperser, such as storage:3, or 'own' for its own lane.")
    Map<String, String> dispersers = new TreeMap<>();

    @Option(names = "--max-accounts", paramLabel = "MEMBER=N", description = "How many accounts a member may have.")
    Map<String, Integer> maxAccounts = new TreeMap<>();

    @Option(
            names = "--max-holds",
            paramLabel = "MEMBER=N",
            description = "How many holds may be active on a member's accounts.")
    Map<String, Integer> maxHolds = new TreeMap<>();

    @Option(
            names = "--governance-key",
            paramLabel = "MEMBER=KEY",
            description = "The public key that signs a member's later charters.")
    Map<String, String> governanceKeys = new TreeMap<>();

    @Option(
            names = "--admit",
            paramLabel = "NAME=KEY",
            description = "Admit a member, with the keys that 'charter apply' printed.")
    Map<String, String> admitted = new LinkedHashMap<>();

    @Option(
            names = "--client-key",
            paramLabel = "MEMBER=KEY",
            description = "Replace a member's client key by the one that 'charter rekey' printed.")
    Map<String, String> clientKeys = new TreeMap<>();

    @Option(
            names = "--observer",
            paramLabel = "NAME=KEY",
            description =
                    "Let the key that 'charter apply --observer' printed read and audit. Under a member's name, it is that member's key for reading.")
    Map<String, String> observers = new LinkedHashMap<>();

    @Option(
            names = "--remove",
            paramLabel = "NAME",
            description = "Take away the keys of a member or an observer. A member's accounts stay.")
    Set<String> removed = new TreeSet<>();

    @Option(
            names = "--protocol-version",
            paramLabel = "N",
            description =
                    "Activate the next version of the protocol. The charter waits until every node's release has it.")
    @Nullable
    Integer protocolVersion;

    @Mixin
    PruningOptions pruning = new PruningOptions();

    @Option(
            names = "--days",
            paramLabel = "N",
            description =
                    "After how long the charter lapses (default: 14). It always outlasts a pending one, which it could not overtake otherwise.")
    int days = 14;

    @Mixin
    DirectoryOptions directory;

    @Override
    public Integer call() {
        if (days < 1 || days > Horizon.LIFETIME_DAYS) {
            throw new SetupException("--days must be between 1 and " + Horizon.LIFETIME_DAYS);
        }
        if (Files.exists(out)) {
            throw new SetupException(out + " exists already, and members may have signed it. Name another --out");
        }
        try (LedgerAccess ledger = directory.open(common)) {
            Directory known = DirectoryOptions.fetch(ledger);
            Verifier verifier = known.verifier();
            List<Newcomer> newcomers = newcomerFiles.stream()
                    .map(file -> Newcomer.read(file, verifier.epoch()))
                    .toList();
            long nowMillis = System.currentTimeMillis();
            var draft = AmendmentDraft.of(
                    verifier,
                    change(verifier.epoch(), newcomers),
                    newcomers,
                    known.overtakingDeadline(nowMillis + Duration.ofDays(days).toMillis()));
            Optional<AmendmentRefusal> refusal = draft.refusal(nowMillis);
            if (refusal.isPresent()) {
                return CharterCommand.refused(common, refusal.get());
            }
            draft.write(out);
            common.print(
                    CharterCommand.asJson(draft), draft.summary().inWords() + "\nSend " + out + " to every member.");
            return ExitCode.DONE;
        }
    }

    private TermsChange change(Epoch present, List<Newcomer> newcomers) {
        var seats = new TreeMap<NodeId, Seat>();
        BiConsumer<NodeId, Seat> seat =
                (node, holder) -> MalformedException.require(seats.put(node, holder) == null, node + " is named twice");
        newcomers.forEach(newcomer -> seat.accept(newcomer.seat(), newcomer.asSeat()));
        expelled.forEach(node -> seat.accept(node, Seat.VACANT));
        var lanes = new TreeMap<String, Integer>();
        dispersers.forEach((member, node) -> lanes.put(member, CeremonyCommand.Assemble.disperserIndex(node)));

        return new TermsChange(
                seats,
                sizes,
                capacity == null ? OptionalInt.empty() : OptionalInt.of(capacity),
                reservations,
                lanes,
                maxAccounts,
                maxHolds,
                keysIn(governanceKeys),
                participants(present.version()),
                protocolVersion == null ? OptionalInt.empty() : OptionalInt.of(protocolVersion),
                pruning::givenOr);
    }

    /** Until version 3 is active no observer can have a member's name, so a new member's is left for a later charter. */
    private MemberChange participants(int version) {
        var joining = new ArrayList<Member>();
        var observing = new LinkedHashMap<String, PublicKey>();
        admitted.forEach((name, word) -> {
            var keys = ApplicantKeys.parse(word);
            joining.add(keys.asMember(name));
            keys.observerKey()
                    .filter(_ -> version >= ProtocolVersions.THIRD)
                    .ifPresent(key -> observing.put(name, key));
        });
        observing.putAll(keysIn(observers));
        var nextKeys = new LinkedHashMap<String, PublicKey>();
        clientKeys.forEach(
                (name, word) -> nextKeys.put(name, ApplicantKeys.parse(word).clientKey()));
        return new MemberChange(joining, nextKeys, removed, observing);
    }

    static Map<String, PublicKey> keysIn(Map<String, String> typed) {
        var keys = new LinkedHashMap<String, PublicKey>();
        typed.forEach((name, key) -> keys.put(name, PublicFiles.key(key)));
        return keys;
    }
}
