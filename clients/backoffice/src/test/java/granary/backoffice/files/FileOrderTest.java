package granary.backoffice.files;

import static org.assertj.core.api.Assertions.assertThat;

import granary.backoffice.iso20022.Pain001;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.keys.Claim;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileOrderTest {
    @ParameterizedTest
    @ValueSource(ints = {10_000, 65_536, 65_537, Pain001.MAX_TRANSFERS})
    void aNoteHoldsTheLastPositionsOfAFileOfAnySize(int payments) {
        var layout = new FileOrder.Layout(payments);
        List<Integer> last = IntStream.range(payments - layout.positionsInANote(), payments)
                .boxed()
                .toList();
        var out = new LayoutWriter();

        last.forEach(position -> layout.write(position, out));

        var in = new LayoutReader(out.toArray());
        assertThat(last.stream().map(_ -> layout.read(in))).isEqualTo(last);
        assertThat(out.toArray()).hasSizeLessThan(Claim.MAX_DETAIL_BYTES - 1);
    }
}
