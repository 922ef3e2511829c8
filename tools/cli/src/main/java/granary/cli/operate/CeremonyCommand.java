package granary.cli.operate;

import granary.cli.folder.ProtectionOptions;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.CommonOptions;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.TermsOptions;
import granary.member.accounts.FoundingHoldings;
import granary.member.ceremony.GenesisProposal;
import granary.member.ceremony.GenesisSummary;
import granary.member.ceremony.LaneChoices;
import granary.member.ceremony.MemberDescription;
import granary.member.ceremony.MemberDescriptionFile;
import granary.member.ceremony.MemberFolder;
import granary.member.ceremony.NetworkTerms;
import granary.member.ceremony.PlannedNode;
import granary.member.ceremony.SignatureFile;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.SignedGenesis;
import granary.runtime.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The {@code ceremony} commands are the steps by which members that keep their own keys agree on a genesis and sign it.
 */
@Command(
        name = "ceremony",
        description = "Found a network among members who keep their own keys. The steps are listed in order.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            CeremonyCommand.Key.class,
            CeremonyCommand.Init.class,
            CeremonyCommand.Assemble.class,
            CeremonyCommand.Inspect.class,
            CeremonyCommand.Sign.class,
            CeremonyCommand.Gather.class,
            CeremonyCommand.Join.class,
        })
public final class CeremonyCommand extends BaseCommand {

    @Command(
            name = "key",
            description = "An account's holder, if it signs for itself: make a key, and print its public half.")
    static final class Key extends NewKeyCommand {}

    @Command(
            name = "init",
            description = "Each member: make its keys in the new folder --dir, and a public description.")
    static final class Init extends BaseCommand implements Callable<Integer> {

        @Option(names = "--network", required = true, paramLabel = "NAME", description = "The same for all members.")
        String network;

        @Option(names = "--member", required = true, paramLabel = "NAME", description = "This member's name.")
        String member;

        @Option(
                names = "--node",
                paramLabel = "LAYER=HOST:PORT",
                description = "One for each node that it will run, with the address at which the others reach it.")
        List<String> nodes = new ArrayList<>();

        @Option(
                names = "--accounts",
                paramLabel = "FILE",
                description =
                        "Its accounts, as CSV: serial,asset,balance, and keys,threshold unless the member signs for them.")
        @Nullable
        Path accounts;

        @Option(
                names = "--assets",
                paramLabel = "FILE",
                description =
                        "The assets that it issues, as CSV: code,scale,issuer, and currency or commodity,grade,crop_year,measure. Add powers (consent, freeze, or both with a space between) for what the issuer may do to its holders, and held_by_others if other members open with any.")
        @Nullable
        Path assets;

        @Option(
                names = "--max-accounts",
                paramLabel = "N",
                description = "How many accounts it may ever have (default: 100,000, or a quarter more than it lists).")
        @Nullable
        Integer maxAccounts;

        @Option(
                names = "--max-holds",
                paramLabel = "N",
                description = "How many holds may be active on its accounts at once (default: 20,000).")
        @Nullable
        Integer maxHolds;

        @Mixin
        ProtectionOptions protection;

        @Mixin
        GovernanceKeyOption governanceKey;

        @Override
        public Integer call() {
            Path dir =
                    common.givenDir().orElseThrow(() -> new SetupException("name the member's new folder with --dir"));
            List<PlannedNode> sites = nodes.stream().map(PlannedNode::parse).toList();
            var folder = MemberFolder.create(
                    dir,
                    network,
                    member,
                    sites,
                    new FoundingHoldings.Source(
                            Optional.ofNullable(assets),
                            Optional.ofNullable(accounts),
                            Optional.ofNullable(maxAccounts),
                            Optional.ofNullable(maxHolds)),
                    protection.chosen(),
                    governanceKey.given());
            governanceKey.advice(folder).ifPresent(common::progress);
            String key = folder.memberKey().publicKey().toString();
            common.print(
                    new TreeMap<>(Map.of("description", folder.descriptionFile().toString(), "member_key", key)),
                    "The keys of %s are in %s, %s. Its public key is%n  %s%nSend %s to whoever assembles."
                            .formatted(
                                    member,
                                    dir,
                                    protection.inHsm() ? "and in the HSM" : "and no copy exists",
                                    key,
                                    folder.descriptionFile()));
            return ExitCode.DONE;
        }
    }

    @Command(name = "assemble", description = "Anybody: check the descriptions, and make an unsigned genesis of them.")
    static final class Assemble extends BaseCommand implements Callable<Integer> {

        @Parameters(arity = "1..*", paramLabel = "DESCRIPTION", description = "Every member's description.json.")
        List<Path> descriptions;

        @Option(
                names = "--out",
                required = true,
                paramLabel = "DIR",
                description = "For genesis.json and accounts.bin.")
        Path out;

        @Mixin
        TermsOptions terms;

        @Option(
                names = "--reservation",
                paramLabel = "MEMBER=N",
                description = "Transfers a second that are kept for a member (default: equal shares). May be repeated.")
        Map<String, Integer> reservations = new TreeMap<>();

        @Option(
                names = "--disperser",
                paramLabel = "MEMBER=NODE",
                description = "A member's disperser, such as storage:3, or 'own' for its own lane. May be repeated.")
        Map<String, String> dispersers = new TreeMap<>();

        @Option(
                names = "--trial",
                description =
                        "Declare in genesis that this is a trial, in which one member may own more of a layer than it survives.")
        boolean trial;

        @Override
        public Integer call() {
            Path file = out.resolve("genesis.json");
            if (Files.exists(file)) {
                throw new SetupException(file + " exists already, and members may have signed it. Name another --out");
            }
            List<MemberDescription> members =
                    descriptions.stream().map(MemberDescriptionFile::read).toList();
            GenesisProposal assembled = GenesisProposal.assemble(
                    members, terms.givenOr(NetworkTerms.STANDARD), lanes(), System.currentTimeMillis());
            GenesisProposal proposal = trial ? assembled.asTrial() : assembled;
            if (!proposal.genesis().hazards().isEmpty()) {
                throw new SetupException(
                        "%s. Such a member could forge results. Spread the nodes over more members, or give --trial if the ledger is to hold nothing of value"
                                .formatted(String.join("; ", proposal.genesis().ownershipWarnings())));
            }
            try {
                Files.createDirectories(out);
            } catch (IOException e) {
                throw new SetupException("cannot make the folder " + out + ": " + e, e);
            }
            proposal.write(file);
            return report(
                    common,
                    proposal,
                    List.of(),
                    "Assembled the genesis of %d members. Its hash is%n  %s%nSend both files in %s to every member."
                            .formatted(members.size(), proposal.genesis().network(), out));
        }

        private LaneChoices lanes() {
            var indices = new TreeMap<String, Integer>();
            dispersers.forEach((member, node) -> indices.put(member, disperserIndex(node)));
            return new LaneChoices(reservations, indices);
        }

        static int disperserIndex(String node) {
            if (node.equals("own")) {
                return Capacity.OWN_LANE;
            }
            if (!node.matches("storage:[0-9]{1,4}")) {
                throw new SetupException("a disperser is a storage node, such as storage:3, or 'own', and not " + node);
            }
            return NodeId.parse(node).index();
        }
    }

    /** A step that a member takes on a genesis that somebody else has assembled. */
    abstract static class OnGenesis extends BaseCommand implements Callable<Integer> {

        @Parameters(paramLabel = "GENESIS", description = "The genesis file, with accounts.bin beside it.")
        Path file;
    }

    @Command(
            name = "inspect",
            description = "Each member: read a genesis in plain words. With --dir, check its own part.")
    static final class Inspect extends OnGenesis {

        @Override
        public Integer call() {
            GenesisProposal proposal = GenesisProposal.read(file);
            Optional<MemberDescription> own =
                    common.givenDir().map(MemberFolder::open).map(MemberFolder::description);
            List<String> departures = own.map(proposal::departuresFrom).orElseGet(proposal.genesis()::hazards);
            String verdict =
                    own.isPresent() && departures.isEmpty() ? "\nYour own part is exactly as you described it." : "";
            return report(common, proposal, departures, review(proposal).inWords() + verdict);
        }
    }

    @Command(name = "sign", description = "Each member: agree to a genesis, if its own part is as it described it.")
    static final class Sign extends OnGenesis {

        @Option(
                names = "--hash",
                required = true,
                paramLabel = "HASH",
                description = "The hash that you inspected, and that the other members have told you themselves.")
        String hash;

        @Override
        public Integer call() {
            MemberFolder folder = MemberFolder.open(common.dir());
            GenesisProposal proposal = GenesisProposal.read(file);
            List<String> departures = proposal.genesis().network().toString().equalsIgnoreCase(hash)
                    ? folder.sign(proposal)
                    : List.of("its hash is not the one that you gave, so it is not the genesis that you meant");
            return report(
                    common,
                    proposal,
                    departures,
                    departures.isEmpty()
                            ? "Signed. Send " + folder.signatureFile() + " to whoever gathers the signatures."
                            : "Nothing was signed.");
        }
    }

    @Command(name = "gather", description = "Anybody: add signatures to a genesis file, all at once or as they come.")
    static final class Gather extends BaseCommand implements Callable<Integer> {

        @Parameters(index = "0", paramLabel = "GENESIS", description = "The genesis file, which is rewritten.")
        Path file;

        @Parameters(index = "1..*", arity = "1..*", paramLabel = "SIGNATURE", description = "Members' signature.json.")
        List<Path> signatures;

        @Override
        public Integer call() {
            GenesisProposal before = GenesisProposal.read(file);
            SignedGenesis signed = before.signed();
            for (Path signature : signatures) {
                signed = SignatureFile.addTo(signed, signature);
            }
            var after = new GenesisProposal(signed, before.accounts());
            after.write(file);
            List<String> missing = signed.missing();
            return report(
                    common,
                    after,
                    List.of(),
                    missing.isEmpty()
                            ? "Every member has signed. Send " + file + " to them all."
                            : "Still to sign: " + String.join(", ", missing) + ". No node will start until they have.");
        }
    }

    @Command(name = "join", description = "Each member: keep the genesis that all have signed, in its folder --dir.")
    static final class Join extends OnGenesis {

        @Override
        public Integer call() {
            MemberFolder folder = MemberFolder.open(common.dir());
            GenesisProposal agreed = folder.join(file);
            // The member has signed all the rest, so any differences are addresses, which a node may change.
            agreed.nodesUnlike(folder.description()).forEach(moved -> common.progress("A node has moved: " + moved));
            Genesis genesis = agreed.genesis();
            List<NodeId> own = GenesisProposal.nodesOf(genesis, folder.numberIn(genesis));
            return report(
                    common,
                    agreed,
                    List.of(),
                    "Joined '%s'. Your nodes are %s. Make each one's folder, once, with 'granary node create'."
                            .formatted(genesis.name(), own));
        }
    }

    private static GenesisSummary review(GenesisProposal proposal) {
        return new GenesisSummary(proposal, System.currentTimeMillis());
    }

    /** Every step repeats the warnings, so that a member who skips one step still sees them. */
    private static int report(CommonOptions common, GenesisProposal proposal, List<String> departures, String news) {
        List<String> warnings = review(proposal).warnings();
        common.print(
                new TreeMap<>(Map.of(
                        "hash",
                        proposal.genesis().network().toString(),
                        "trial",
                        proposal.genesis().isTrial(),
                        "unsigned",
                        proposal.signed().missing(),
                        "warnings",
                        warnings,
                        "departures",
                        departures)),
                news + eachOnALine("WARNING", warnings) + eachOnALine("DO NOT SIGN", departures));
        return departures.isEmpty() ? ExitCode.DONE : ExitCode.REFUSED;
    }

    private static String eachOnALine(String heading, List<String> findings) {
        return findings.stream()
                .map(found -> "\n" + heading + ": " + found + ".")
                .collect(Collectors.joining());
    }
}
