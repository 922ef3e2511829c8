package granary.testbed.trial;

import granary.execution.index.IndexMode;
import granary.localnet.DemoKeys;
import granary.localnet.DemoMembers;
import granary.localnet.NetworkFolder;
import granary.localnet.NetworkPlan;
import granary.localnet.NodeProgram;
import granary.localnet.PlanFile;
import granary.localnet.PortRange;
import granary.protocol.crypto.Ed25519;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.OpeningAccountsDigest;
import granary.protocol.genesis.Seat;
import granary.protocol.genesis.SignedGenesis;
import granary.protocol.register.AccountsFile;
import granary.protocol.register.OpeningAccounts;
import granary.runtime.KeyFile;
import granary.runtime.NodeFiles;
import granary.runtime.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Creates the genesis and one folder for each host of a test network that spans several machines. A host with nodes
 * gets their keys and its owner's client key. A load host gets the secret of the members and their accounts, from which
 * no node's key follows.
 */
public final class MultiHostTrial {
    /** As the first port, this value picks ports that are free on this machine, for a dry run on it. */
    public static final int FREE_PORTS = 0;

    private final List<TrialHost> hosts;
    private final NetworkPlan plan;
    private final NodeProgram nodeProgram;
    private final SortedMap<NodeId, TrialHost> placement = new TreeMap<>();
    private final byte[] secret = KeyFile.newSecret();
    private final DemoMembers members;
    private final DemoKeys nodeKeys;

    public MultiHostTrial(List<TrialHost> hosts, NetworkPlan plan, NodeProgram nodeProgram) {
        this.hosts = List.copyOf(hosts);
        this.plan = plan;
        this.nodeProgram = nodeProgram;
        members = new DemoMembers(plan, new DemoKeys(secret, plan.signing()));
        nodeKeys = new DemoKeys(KeyFile.newSecret(), plan.signing());
        Stream.of(Layer.values()).forEach(this::deal);
    }

    public List<NodeId> nodesOf(TrialHost host) {
        return placement.keySet().stream()
                .filter(node -> hostOf(node).equals(host))
                .toList();
    }

    public Genesis found(Path out, int firstPort) throws IOException {
        if (Files.exists(out)) {
            throw new SetupException(out + " exists already. A trial's folders hold its keys, so choose another --out");
        }
        OpeningAccounts accounts = members.openingAccounts();
        Genesis genesis = withDispersersApart(committees(firstPort), accounts.pin());
        SignedGenesis signed = members.sign(genesis);
        for (TrialHost host : hosts) {
            var networkFolder = new NetworkFolder(Files.createDirectories(out.resolve(host.name())));
            GenesisFile.write(signed, networkFolder.genesis());
            PlanFile.write(plan, networkFolder.plan());
            Files.writeString(networkFolder.programFile(), nodeProgram.name() + "\n");
            List<NodeId> nodes = nodesOf(host);
            if (nodes.isEmpty() || host.count(Layer.EXECUTION) > 0) {
                AccountsFile.writeBeside(accounts, networkFolder.genesis());
            }
            if (nodes.isEmpty()) {
                KeyFile.create(networkFolder.secret(), secret);
            } else {
                KeyFile.create(networkFolder.clientKey(), members.keys().clientSeed(ownerOf(host)));
            }
            for (NodeId node : nodes) {
                createNode(genesis, node, networkFolder, nodes.size() > 1);
            }
        }
        return genesis;
    }

    /** Deals a layer's nodes to the hosts in turn, so that a range of indices is spread over the hosts. */
    private void deal(Layer layer) {
        int index = 0;
        for (int round = 0; round < plan.size().of(layer); round++) {
            for (TrialHost host : hosts) {
                if (round < host.count(layer)) {
                    placement.put(new NodeId(layer, index++), host);
                }
            }
        }
    }

    private List<Committee> committees(int firstPort) {
        List<NodeId> nodes = List.copyOf(placement.keySet());
        try (PortRange ports =
                firstPort == FREE_PORTS ? PortRange.findFree(nodes.size()) : PortRange.from(firstPort, nodes.size())) {
            Function<NodeId, Seat> seat = node -> new Seat(
                    ownerOf(hostOf(node)),
                    Ed25519.SCHEME.signer(nodeKeys.nodeSeed(node)).publicKey(),
                    hostOf(node).address(),
                    ports.port(nodes.indexOf(node)));
            return Stream.of(Layer.values())
                    .map(layer -> new Committee(
                            layer,
                            nodes.stream()
                                    .filter(node -> node.layer() == layer)
                                    .map(seat)
                                    .toList()))
                    .toList();
        }
    }

    /** A disperser sends about four times what it takes in, so no host gets a second while another has none. */
    private Genesis withDispersersApart(List<Committee> committees, OpeningAccountsDigest accounts) {
        List<Member> founders = members.members();
        List<NodeId> storage = placement.keySet().stream()
                .filter(node -> node.layer() == Layer.STORAGE)
                .toList();
        List<NodeId> dispersers = storage.stream()
                .sorted(Comparator.comparingLong(node -> storage.stream()
                        .limit(node.index())
                        .filter(other -> hostOf(other).equals(hostOf(node)))
                        .count()))
                .limit(plan.terms().dispersers())
                .toList();
        Capacity standard = plan.terms().sharedEqually(founders.size(), storage.size());
        var capacity = new Capacity(
                standard.perSecond(),
                standard.reservations(),
                IntStream.range(0, founders.size())
                        .mapToObj(member -> dispersers.isEmpty()
                                ? Capacity.OWN_LANE
                                : dispersers.get(member % dispersers.size()).index())
                        .toList(),
                plan.capacity().limits());
        return new Genesis(
                        "trial",
                        System.currentTimeMillis(),
                        plan.terms().timing(),
                        capacity,
                        founders,
                        committees,
                        accounts)
                .with(plan.terms().volumes())
                .with(plan.terms().pruning())
                .asTrial(true);
    }

    private void createNode(Genesis genesis, NodeId node, NetworkFolder networkFolder, boolean sharedMachine)
            throws IOException {
        Files.createDirectories(networkFolder.home(node));
        NodeFiles files = networkFolder.files(node);
        KeyFile.create(files.keyFile(), nodeKeys.nodeSeed(node));
        files.create(genesis, node);
        networkFolder.configure(node, sharedMachine, IndexMode.suggestedFor(node, genesis.terms()));
    }

    private TrialHost hostOf(NodeId node) {
        return Objects.requireNonNull(placement.get(node));
    }

    private int ownerOf(TrialHost host) {
        return hosts.indexOf(host) % NetworkPlan.MEMBERS;
    }
}
