package granary.runtime.link;

import static granary.runtime.Loopback.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signer;
import granary.protocol.crypto.SignerUnavailableException;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.wire.Wire;
import granary.runtime.Loopback;
import granary.runtime.Probe;
import granary.runtime.monitor.MetricsRegistry;
import granary.testkit.KnownBug;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.util.LazyX509Certificate;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whoever has had a member's key sign one certificate must not be able to connect everywhere, and for ever. */
class LinkCredentialTest extends LinksFixture {
    private static final Signer MEMBER = Loopback.member(0);

    @Test
    void aCertificateIsGoodForOneNetwork() throws GeneralSecurityException {
        LinkKey key = linkKeyOf(MEMBER);
        Genesis ours = net.genesis;
        var committees = List.of(ours.ordering(), ours.storage(), ours.execution());
        var other = new Genesis("other", 0, ours.timing(), ours.members(), committees, ours.accounts());

        assertThat(new boolean[] {accepts(ours, key), accepts(other, key)})
                .as("networks that accept one certificate")
                .containsExactly(true, false);
    }

    @Test
    void aBuildWithEarlierLayoutsOfIdsIsNotEvenChallenged() throws Exception {
        net.start(STORE).nextIncarnation();
        int first;
        try (SSLSocket socket = bareTls(linkKeyOf(MEMBER), "granary/2/" + net.genesis.network())) {
            first = socket.getInputStream().read();
        } catch (IOException _) {
            first = -1;
        }

        assertThat(first).as("the first byte of a challenge").isEqualTo(-1);
    }

    /** The thief once had the member's key sign a certificate, and a proof, for a TLS key of its own. */
    @Test
    void whatWasSignedTwoDaysAgoOpensNoLink() throws Exception {
        Probe store = net.start(STORE).nextIncarnation();
        LinkKey stolen = linkKeyOf(MEMBER);
        try (SSLSocket socket = bareTls(stolen)) {
            var _ = challengeOn(socket);
            assertRefused(store, socket, proof(MEMBER, stolen, challengeAgo(Duration.ofDays(2))));
        }
    }

    /** The day may turn while the test runs, so the proof answers both days that can then be yesterday. */
    @Test
    void yesterdaysAnswerIsStillTaken() throws Exception {
        Probe store = net.start(STORE).nextIncarnation();
        LinkKey link = linkKeyOf(MEMBER);
        List<Hash> yesterday = List.of(
                challengeAgo(Duration.ofDays(1)),
                challengeAgo(Duration.ofDays(1).minusMinutes(5)));
        try (SSLSocket socket = bareTls(link)) {
            var _ = challengeOn(socket);
            socket.getOutputStream()
                    .write(LinkProof.sign(net.genesis, MEMBER, link.certificate(), yesterday)
                            .encode());

            assertThat(store.nextConnected()).hasToString("member:0");
        }
    }

    /** A faulty node passes the thief's challenge to the member's own process, as if it were its own. */
    @Test
    void aRelayedAnswerOpensNoLink() throws Exception {
        Probe store = net.start(STORE).nextIncarnation();
        LinkKey members = linkKeyOf(new Hsm());
        try (SSLSocket socket = bareTls(linkKeyOf(MEMBER))) {
            assertRefused(store, socket, proof(MEMBER, members, challengeOn(socket)));
        }
    }

    @Test
    void whatFollowsTheProofInTheSameWriteArrives() throws Exception {
        Probe store = net.start(STORE).nextIncarnation();
        LinkKey link = linkKeyOf(MEMBER);
        try (SSLSocket socket = bareTls(link)) {
            socket.getOutputStream()
                    .write(new LayoutWriter()
                            .raw(proof(MEMBER, link, challengeOn(socket)))
                            .sized(Wire.encode(submit(1 << 20)))
                            .toArray());

            assertThat(store.nextReceived().message()).isEqualTo(submit(1 << 20));
        }
    }

    @Test
    void aClientConnectsOnceItsHsmIsBack() throws Exception {
        net.start(STORE);
        var hsm = new Hsm();
        var _ = linkKeyOf(hsm);
        hsm.away = true;
        Probe client = net.client(net.genesis, hsm, STORE);
        await(() -> ((MetricsRegistry) client.host.monitor()).snapshot().containsKey("unanswered_challenges"));
        assertThat(client.connected).isEmpty();

        hsm.away = false;

        assertThat(client.nextConnected()).isEqualTo(STORE);
    }

    @Test
    void aClientReconnectsToARestartedNodeWhileItsHsmIsAway() {
        Loopback.Node store = net.start(STORE);
        var hsm = new Hsm();
        Probe client = net.client(net.genesis, hsm, STORE);
        assertThat(client.nextConnected()).isEqualTo(STORE);

        hsm.away = true;
        store.host().close();
        Probe restarted = net.start(STORE).nextIncarnation();

        assertThat(restarted.nextConnected()).hasToString("member:0");
    }

    /** In the control the node that is new to the process comes while the HSM is still there. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @KnownBug(value = "B3366", failsWith = "the link to the newcomer", controls = 1)
    void aProcessReachesANewNodeWhileItsHsmIsAway(boolean away) {
        NodeId newcomer = NodeId.execution(0);
        net.start(STORE);
        net.start(newcomer);
        var hsm = new Hsm();
        assertThat(net.client(net.genesis, hsm, STORE).nextConnected()).isEqualTo(STORE);

        hsm.away = away;
        Probe client = net.client(net.genesis, hsm, newcomer);

        // The second count comes only after the fall-back on earlier answers has been tried.
        await(() -> !client.connected.isEmpty()
                || ((MetricsRegistry) client.host.monitor()).snapshot().getOrDefault("unanswered_challenges", 0L) > 1);
        assertThat(client.connected).as("the link to the newcomer").containsExactly(newcomer);
    }

    /** An application's own signer may throw whatever its library does. */
    @Test
    void aClientConnectsAfterItsSignerHasFailedInAnUnexpectedWay() throws Exception {
        net.start(STORE);
        var hsm = new Hsm();
        var _ = linkKeyOf(hsm);
        hsm.troubles.add(() -> {
            throw new IllegalStateException("the session has ended");
        });

        assertThat(net.client(net.genesis, hsm, STORE).nextConnected()).isEqualTo(STORE);
    }

    @Test
    void aProcessReplacesItsClientWhileItsHsmIsAway() {
        net.start(STORE);
        var hsm = new Hsm();
        assertThat(net.client(net.genesis, hsm, STORE).nextConnected()).isEqualTo(STORE);

        hsm.away = true;

        assertThat(net.client(net.genesis, hsm, STORE).nextConnected()).isEqualTo(STORE);
    }

    /** A gateway has more clients than threads for handshakes. */
    @Test
    void clientsWhoseHsmHangsHoldUpNoHandshake() throws Exception {
        net.start(STORE);
        var hsm = new Hsm();
        var _ = linkKeyOf(hsm);
        var end = new CompletableFuture<Void>();
        try {
            for (int client = 0; client < 4; client++) {
                hsm.troubles.add(end::join);
                net.client(net.genesis, hsm, STORE);
                await(hsm.troubles::isEmpty);
            }

            assertThat(net.client(net.genesis, Loopback.member(1), STORE).nextConnected())
                    .isEqualTo(STORE);
        } finally {
            end.complete(null);
        }
    }

    @ParameterizedTest
    @CsvSource({"false, 19, 20", "true, 21599, 43200"})
    void aConnectionEndsInTimeAnsweredOrNot(boolean answered, int openSeconds, int closedSeconds) {
        var channel = new EmbeddedChannel();
        channel.freezeTime();
        channel.pipeline().addLast(new MemberChallenge(Hash.ZERO, _ -> true, () -> {}, () -> {}));
        if (answered) {
            channel.writeInbound(Unpooled.wrappedBuffer(new byte[LinkProof.bytesFor(0)]));
        }

        channel.advanceTimeBy(openSeconds, TimeUnit.SECONDS);
        channel.runPendingTasks();
        assertThat(channel.isOpen()).isTrue();

        channel.advanceTimeBy(closedSeconds - openSeconds, TimeUnit.SECONDS);
        channel.runPendingTasks();
        assertThat(channel.isOpen()).isFalse();
    }

    /** These bytes are no certificate, so any attempt to parse them would fail in another way. */
    @Test
    void aLongCertificateIsRefusedBeforeItIsParsed() {
        Certificate[] chain = {new LazyX509Certificate(new byte[1025])};

        assertThatThrownBy(() -> new PinnedKeys(() -> Loopback.rosterOf(net.genesis)).ownerOf(chain))
                .isInstanceOf(CertificateException.class)
                .hasMessageContaining("too long");
    }

    private Hash challengeAgo(Duration age) {
        return new DailyChallenges(net.genesis, Loopback.key(STORE))
                .at(System.currentTimeMillis() - age.toMillis())
                .getFirst();
    }

    /** Only the member that asks for the figures gets in. */
    private void assertRefused(Probe store, SSLSocket socket, byte[] proof) throws IOException {
        socket.getOutputStream().write(proof);
        await(() -> net.metric(STORE, "refused_connections") > 0 || store.connected.size() > 1);
        assertThat(store.connected).singleElement().hasToString("member:1");
    }

    private static boolean accepts(Genesis genesis, LinkKey key) {
        try {
            new PinnedKeys(() -> Loopback.rosterOf(genesis)).ownerOf(new Certificate[] {key.certificate()});
            return true;
        } catch (CertificateException _) {
            return false;
        }
    }

    private static final class Hsm implements Signer {
        /** Each of these runs within one signing. */
        final Queue<Runnable> troubles = new ConcurrentLinkedQueue<>();

        volatile boolean away;

        @Override
        public PublicKey publicKey() {
            return MEMBER.publicKey();
        }

        @Override
        public Signature sign(byte[] message) {
            Optional.ofNullable(troubles.poll()).ifPresent(Runnable::run);
            if (away) {
                throw new SignerUnavailableException("the HSM is away");
            }
            return MEMBER.sign(message);
        }
    }
}
