package granary.cli.operate;

import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.PruningOptions;
import granary.cli.terminal.TimeoutOption;
import granary.client.answer.Answer;
import granary.localnet.LocalAmendment;
import granary.localnet.LocalMemberChange;
import granary.localnet.LocalNetwork;
import granary.localnet.LocalRecovery;
import granary.member.ceremony.MemberFolder;
import granary.protocol.charter.AmendmentRefusal;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import granary.runtime.SetupException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code amend} command takes every member's steps of an amendment on a local network. */
@Command(
        name = "amend",
        description =
                "Change the running local network's nodes, members, capacity, pruning or protocol, by one charter. Members on separate machines use 'charter'.")
public final class AmendCommand extends BaseCommand implements Callable<Integer> {
    private static final Pattern RANGE = Pattern.compile("(.*)-(\\d{1,3})");

    @Option(
            names = "--replace",
            paramLabel = "LAYER:INDEX[-INDEX]",
            split = ",",
            description =
                    "Give these seats to new nodes, with new keys and empty disks. Seats beyond the last enlarge ordering or execution. May be repeated.")
    List<String> replaced = new ArrayList<>();

    @Option(
            names = "--expel",
            paramLabel = "LAYER:INDEX",
            split = ",",
            description = "Leave this seat vacant. May be repeated.")
    List<String> expelled = new ArrayList<>();

    @Option(
            names = "--capacity",
            paramLabel = "N",
            description = "The most transfers a second. Each reservation keeps its share.")
    @Nullable
    Integer capacity;

    @Option(
            names = "--admit",
            paramLabel = "NAME",
            description = "Admit a member, under the next number. May be repeated.")
    List<String> admitted = new ArrayList<>();

    @Option(
            names = "--rekey-member",
            paramLabel = "MEMBER",
            description = "Give the member of this number or name a new client key. May be repeated.")
    List<String> rekeyed = new ArrayList<>();

    @Option(
            names = "--observer",
            paramLabel = "NAME=KEY",
            description = "Let the key that 'charter apply --observer' printed read and audit.")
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
            names = "--recover",
            description =
                    "Begin the epoch without the orderers, after too many have lost their data or ordering has forked. Only seats of ordering can change with it.")
    boolean recover;

    @Option(
            names = "--force",
            description =
                    "With --recover: if the executors' logs are split or lost, go on from a block that keeps all that any of them says is confirmed.")
    boolean force;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "When the charter lapses, if it has not been enacted (default: 600).")
    double timeoutSeconds = 600;

    @Override
    public Integer call() {
        Set<NodeId> newSeats = seatsIn(replaced);
        Set<NodeId> vacated = seatsIn(expelled);
        if (force && !recover) {
            throw new SetupException("--force goes with --recover");
        }
        var members = new LocalMemberChange(admitted, rekeyed, removed, CharterDraftCommand.keysIn(observers));
        if (newSeats.isEmpty()
                && vacated.isEmpty()
                && capacity == null
                && protocolVersion == null
                && !pruning.areGiven()
                && members.equals(LocalMemberChange.NONE)
                && !recover) {
            throw new SetupException(
                    "say what to change, with --replace, --expel, --capacity, --admit, --rekey-member, --observer, --remove, --archivers, --keep or --protocol-version, or give --recover");
        }
        if (!Collections.disjoint(newSeats, vacated)) {
            throw new SetupException("a node cannot be both replaced and expelled");
        }
        Duration timeout = TimeoutOption.of(timeoutSeconds);
        try (LocalNetwork network = LocalNetwork.open(requireLocal())) {
            vacated.forEach(network::requireHosted);
            var amendment = new LocalAmendment(
                    network, homes -> network.startIn(homes, network.nodeProgram()), timeout, common::progress);
            amendment.changePruning(pruning::givenOr);
            if (recover) {
                amendment.recoverBy(new LocalRecovery(force));
            }
            Optional<AmendmentRefusal> refusal = amendment.enact(
                    newSeats,
                    vacated,
                    capacity == null ? OptionalInt.empty() : OptionalInt.of(capacity),
                    members,
                    protocolVersion == null ? OptionalInt.empty() : OptionalInt.of(protocolVersion));
            return refusal.isPresent() ? CharterCommand.refused(common, refusal.get()) : confirm(network, amendment);
        } catch (TimeoutException e) {
            String why = String.valueOf(e.getMessage());
            common.print(Map.of("error", why), "No new epoch has begun: " + why + ".");
            return ExitCode.UNKNOWN;
        }
    }

    private Path requireLocal() {
        if (MemberFolder.exists(common.dir())) {
            throw new SetupException(common.dir() + " has only one member's keys. Begin with: granary charter draft");
        }
        return common.dir();
    }

    private int confirm(LocalNetwork network, LocalAmendment amendment) {
        long epoch = network.epoch().number();
        Answer first = SmokeTransfer.send(network);
        if (!(first instanceof Answer.Saved saved)) {
            common.print(
                    Map.of("epoch", epoch),
                    "Epoch %d has begun, but the outcome of a first transfer is %s.".formatted(epoch, first));
            return ExitCode.UNKNOWN;
        }
        List<NodeId> needed = amendment.retireLeavers();
        if (!needed.isEmpty()) {
            common.progress("The leavers of " + needed + " are still needed, and run until the next amendment.");
        }
        common.print(
                Map.of("epoch", epoch),
                "Epoch %d has begun. A transfer was saved in it at height %,d, and its receipt verified."
                        .formatted(epoch, saved.height()));
        return ExitCode.DONE;
    }

    private static Set<NodeId> seatsIn(List<String> ranges) {
        var seats = new TreeSet<NodeId>();
        for (String text : ranges) {
            Matcher range = RANGE.matcher(text);
            NodeId first = NodeId.parse(range.matches() ? range.group(1) : text);
            int last = range.matches() ? Integer.parseInt(range.group(2)) : first.index();
            MalformedException.require(
                    first.index() <= last && last < Committee.MAX_SIZE,
                    "'%s' is not a rising range of seats below %d".formatted(text, Committee.MAX_SIZE));
            IntStream.rangeClosed(first.index(), last).forEach(index -> seats.add(new NodeId(first.layer(), index)));
        }
        return seats;
    }
}
