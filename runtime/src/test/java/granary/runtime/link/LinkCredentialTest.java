package granary.runtime.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.genesis.Genesis;
import granary.runtime.Loopback;
import granary.testkit.KnownBug;
import io.netty.handler.ssl.util.LazyX509Certificate;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whoever has had a member's key sign one certificate must not be able to connect everywhere, and for ever. */
class LinkCredentialTest extends LinksFixture {
    @Test
    @KnownBug(value = "B48", failsWith = "networks that accept one certificate")
    void aCertificateIsGoodForOneNetwork(@TempDir Path dir) throws GeneralSecurityException {
        LinkKey key = LinkKey.vouchedForBy(Loopback.member(0));
        try (var other = new Loopback(dir)) {
            assertThat(new boolean[] {accepts(net.genesis, key), accepts(other.genesis, key)})
                    .as("networks that accept one certificate")
                    .containsOnlyOnce(true);
        }
    }

    @Test
    @KnownBug(value = "B48", failsWith = "the certificate's end")
    void aCertificateExpires() throws GeneralSecurityException {
        LinkKey key = LinkKey.vouchedForBy(Loopback.member(0));

        assertThat(key.certificate().getNotAfter().toInstant())
                .as("the certificate's end")
                .isBefore(Instant.now().plus(Duration.ofDays(366)));
    }

    /** These bytes are no certificate, so any attempt to parse them would fail in another way. */
    @Test
    void aLongCertificateIsRefusedBeforeItIsParsed() {
        Certificate[] chain = {new LazyX509Certificate(new byte[1025])};

        assertThatThrownBy(() -> new PinnedKeys(net.genesis).ownerOf(chain))
                .isInstanceOf(CertificateException.class)
                .hasMessageContaining("too long");
    }

    private static boolean accepts(Genesis genesis, LinkKey key) {
        try {
            new PinnedKeys(genesis).ownerOf(new Certificate[] {key.certificate()});
            return true;
        } catch (CertificateException _) {
            return false;
        }
    }
}
