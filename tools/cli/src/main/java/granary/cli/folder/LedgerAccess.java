package granary.cli.folder;

import granary.client.keys.Claimant;
import granary.client.keys.PaymentSecret;
import granary.client.sign.Wallet;
import granary.gateway.GatewayConfig;
import granary.localnet.LocalNetwork;
import granary.localnet.NodeReport;
import granary.member.ceremony.MemberFolder;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Role;
import granary.protocol.keys.KeyLog;
import granary.protocol.membership.Address;
import granary.protocol.membership.Directory;
import granary.protocol.verify.Verifier;
import granary.runtime.DirectoryFile;
import granary.runtime.DirectorySource;
import granary.runtime.OperatorClient;
import granary.runtime.SetupException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * A command's access to the network that {@code --dir} names, with every demonstration key or with one member's real
 * keys.
 */
public sealed interface LedgerAccess extends AutoCloseable permits DemoLedgerAccess, MemberLedgerAccess {
    static LedgerAccess open(Path dir) {
        return open(dir, List.of());
    }

    /** Also dials these addresses of nodes, for a member whose folder knows of none that is still in use. */
    static LedgerAccess open(Path dir, List<Address> contacts) {
        if (!contacts.isEmpty() && !MemberFolder.exists(dir)) {
            throw new SetupException("--contact is for a member's folder, and " + dir + " is not one");
        }
        return MemberFolder.exists(dir)
                ? MemberLedgerAccess.ofCommand(MemberFolder.open(dir), contacts)
                : new DemoLedgerAccess(LocalNetwork.open(dir));
    }

    /** Opens the folder for its gateway, which may write only its own data. */
    static LedgerAccess openAsGateway(Path dir, GatewayConfig config) {
        return MemberFolder.exists(dir) ? MemberLedgerAccess.ofGateway(MemberFolder.open(dir), config) : open(dir);
    }

    Path dir();

    Genesis genesis();

    Path genesisFile();

    /** The newest directory that this folder, or its operator's client, knows of. */
    Directory directory();

    /** Takes what one of the command's clients has verified, so that no later one starts from an ended epoch. */
    void learn(Directory verified);

    default Epoch epoch() {
        return directory().epoch();
    }

    /** Returns the epoch, having asked the nodes if a charter may have been enacted without this folder. */
    default Epoch newestEpoch() {
        return epoch();
    }

    default Verifier verifier() {
        return directory().verifier();
    }

    /** What a client of this folder starts from. It keeps what it learns beside the genesis file. */
    default DirectorySource directorySource() {
        return new DirectorySource(directory(), Optional.of(DirectoryFile.beside(genesisFile())), List.of());
    }

    /** Returns the member as which to connect for a command about this account. */
    int memberFor(long account);

    /** Returns the member as which to connect for a command that is about no particular account. */
    int defaultMember();

    Signer clientKey(int member);

    PaymentSecret paymentSecret(int member);

    default Claimant claimant(int member, KeyLog log) {
        return new Claimant(genesis(), member, clientKey(member), paymentSecret(member), log);
    }

    /** Returns the key that the account has unless it was given another. */
    Signer accountKey(long account);

    Wallet wallet();

    /** Returns the operator's client, which is closed with this object. */
    OperatorClient operator();

    boolean mayBeRunning(NodeId node);

    /** Returns whether this folder's owner runs and monitors the node. */
    boolean isOwn(NodeId node);

    /** Returns whether this folder's owner is that member, as it is every member of a local network. */
    boolean isOwnMember(int member);

    List<NodeReport> status();

    /** Reports on the newcomers, or on the leavers. */
    List<NodeReport> statusOf(Role guests);

    @Override
    void close();
}
