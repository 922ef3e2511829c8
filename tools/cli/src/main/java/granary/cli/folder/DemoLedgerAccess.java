package granary.cli.folder;

import granary.client.keys.PaymentSecret;
import granary.client.sign.Wallet;
import granary.localnet.LocalNetwork;
import granary.localnet.NetworkPlan;
import granary.localnet.NodeReport;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Role;
import granary.protocol.membership.Directory;
import granary.runtime.OperatorClient;
import java.nio.file.Path;
import java.util.List;

/**
 * A command's access to a test network, on one machine or several, whose folder has the demonstration keys of every
 * member.
 */
public record DemoLedgerAccess(LocalNetwork network) implements LedgerAccess {
    @Override
    public Path dir() {
        return network.dir();
    }

    @Override
    public Genesis genesis() {
        return network.genesis();
    }

    @Override
    public Path genesisFile() {
        return network.genesisFile();
    }

    @Override
    public int memberFor(long account) {
        int own = epoch().memberOf(account);
        return epoch().hasClientKey(own) ? own : defaultMember();
    }

    @Override
    public boolean isOwnMember(int member) {
        return true;
    }

    @Override
    public int defaultMember() {
        return NetworkPlan.MEMBERS - 1;
    }

    @Override
    public Signer clientKey(int member) {
        return network.clientKey(member);
    }

    @Override
    public PaymentSecret paymentSecret(int member) {
        return PaymentSecret.of(epoch(), network.keys().memberClient(member));
    }

    @Override
    public Signer accountKey(long account) {
        return network.keys().account(account);
    }

    @Override
    public Wallet wallet() {
        return network.wallet();
    }

    @Override
    public OperatorClient operator() {
        return network.operator();
    }

    @Override
    public boolean mayBeRunning(NodeId node) {
        return network.mayBeRunning(node);
    }

    @Override
    public boolean isOwn(NodeId node) {
        return !network.isElsewhere(node);
    }

    @Override
    public List<NodeReport> status() {
        return network.status();
    }

    @Override
    public List<NodeReport> statusOf(Role guests) {
        return network.statusOf(guests);
    }

    @Override
    public Directory directory() {
        return network.directory();
    }

    @Override
    public void learn(Directory verified) {
        network.learn(verified);
    }

    @Override
    public void close() {
        network.close();
    }
}
