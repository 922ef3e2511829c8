package granary.runtime.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

@EnabledIf("io.netty.channel.epoll.Epoll#isAvailable")
class CongestionControlTest {
    /** Linux allows Reno to everybody, and it is hardly ever the default. */
    @Test
    void aSocketTakesAnAlgorithmThatTheKernelHasAndKeepsItAfterARefusal() throws Exception {
        var channel = new EpollSocketChannel();
        try {
            assertThat(CongestionControl.ask(channel, "reno")).isTrue();
            assertThat(CongestionControl.ask(channel, "none-such")).isFalse();

            assertThat(algorithmOf(channel)).isEqualTo("reno");
        } finally {
            channel.fd().close();
        }
    }

    private static String algorithmOf(Channel channel) {
        var name = channel.config().getOption(new RawUnixChannelOption("TCP_CONGESTION", 6, 13, 16));
        return StandardCharsets.US_ASCII.decode(name.clear()).toString().trim();
    }
}
