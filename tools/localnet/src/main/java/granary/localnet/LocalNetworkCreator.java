package granary.localnet;

import granary.execution.index.IndexMode;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Seat;
import granary.protocol.genesis.Timing;
import granary.protocol.register.AccountsFile;
import granary.protocol.register.OpeningAccounts;
import granary.runtime.KeyFile;
import granary.runtime.NodeFiles;
import granary.runtime.SetupException;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** Makes a local network's keys, genesis and empty nodes. If it is interrupted, it can start over. */
final class LocalNetworkCreator {
    private final NetworkFolder networkFolder;
    private final NetworkPlan plan;
    private final ToIntFunction<Layer> sizes;
    private final byte[] secret = KeyFile.newSecret();
    private final DemoKeys keys;

    LocalNetworkCreator(NetworkFolder networkFolder, NetworkPlan plan, ToIntFunction<Layer> sizes) {
        this.sizes = sizes;
        this.networkFolder = networkFolder;
        this.plan = plan;
        keys = new DemoKeys(secret, plan.signing());
    }

    Genesis found(PortRange ports, Instant created, Timing timing) throws IOException {
        if (networkFolder.holdsNetwork()) {
            throw new SetupException(networkFolder.dir() + " already holds a ledger, or a part of one");
        }
        for (Path made : List.of(example(), GenesisFile.accountsBeside(networkFolder.genesis()))) {
            if (Files.notExists(networkFolder.unfinished()) && Files.exists(made)) {
                throw new SetupException("a new ledger would replace " + made + ". Move it, or name another folder");
            }
        }
        Files.write(networkFolder.unfinished(), new byte[0]);
        Folders.delete(networkFolder.nodes());
        Files.deleteIfExists(networkFolder.secret());

        KeyFile.create(networkFolder.secret(), secret);
        new FolderMove(networkFolder).nameThisCopy();
        writeExampleKeys();
        PlanFile.write(plan, networkFolder.plan());
        var members = new DemoMembers(plan, keys);
        OpeningAccounts accounts = members.openingAccounts();
        var genesis = new Genesis(
                        "local",
                        created.toEpochMilli(),
                        timing,
                        plan.capacity(),
                        members.members(),
                        committees(ports),
                        accounts.pin())
                .with(plan.terms().volumes())
                .with(plan.terms().pruning());
        AccountsFile.writeBeside(accounts, networkFolder.genesis());
        GenesisFile.write(members.sign(genesis), networkFolder.genesis());
        genesis.nodes().parallelStream().forEach(node -> createNode(genesis, node));

        try (Stream<Path> made = Files.list(networkFolder.dir())) {
            // Syncing the lock file would close it, and so release it.
            for (Path path : made.filter(path -> !path.endsWith("lock")).toList()) {
                Folders.sync(path);
            }
        }
        Files.delete(networkFolder.unfinished());
        Folders.sync(networkFolder.dir());
        return genesis;
    }

    private Path example() {
        return networkFolder.dir().resolve("example");
    }

    /** The examples use only the client, which reads key files and cannot derive these keys from the secret. */
    private void writeExampleKeys() throws IOException {
        Path folder = example();
        Folders.delete(folder);
        Files.createDirectory(folder);
        KeyFile.create(folder.resolve("member-1.key"), keys.clientSeed(1));
        KeyFile.create(folder.resolve("account-1.key"), keys.accountSeed(1));
    }

    private void createNode(Genesis genesis, NodeId node) {
        NodeFiles files = networkFolder.files(node);
        try {
            Files.createDirectories(networkFolder.home(node));
            KeyFile.create(files.keyFile(), keys.nodeSeed(node));
            boolean indexer = plan.indexed() && node.layer() == Layer.EXECUTION;
            networkFolder.configure(
                    node, true, indexer ? IndexMode.suggestedFor(node, genesis.terms()) : IndexMode.OFF);
        } catch (IOException e) {
            throw new SetupException("cannot create " + node + ": " + e, e);
        }
        files.create(genesis, node);
    }

    /** Members take the seats in turn, so that none holds enough of a layer to matter. */
    private List<Committee> committees(PortRange ports) {
        var committees = new ArrayList<Committee>();
        int taken = 0;
        for (Layer layer : Layer.values()) {
            var seats = new ArrayList<Seat>();
            for (int index = 0; index < sizes.applyAsInt(layer); index++, taken++) {
                PublicKey key = Ed25519.SCHEME
                        .signer(keys.nodeSeed(new NodeId(layer, index)))
                        .publicKey();
                seats.add(new Seat(taken % NetworkPlan.MEMBERS, key, PortRange.HOST, ports.port(taken)));
            }
            committees.add(new Committee(layer, seats));
        }
        return committees;
    }
}
