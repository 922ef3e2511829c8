package granary.testbed.bench.report;

import granary.testbed.bench.fault.ExecutedFault;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.DoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;

/** Lines over the run's time as SVG, with the faults shaded and numbered. Colours come from the page's classes. */
final class TimeChart {
    private static final int HEIGHT = 240;
    private static final int LEFT = 66;
    private static final int RIGHT = 14;
    private static final int TOP = 22;
    private static final int BOTTOM = HEIGHT - 24;
    private static final int LABEL_WIDTH = 16;

    private final int width;
    private final double seconds;
    private final List<ExecutedFault> faults;
    private final List<Line> lines = new ArrayList<>();
    private final StringBuilder svg = new StringBuilder();

    private record Point(double seconds, double value) {}

    private record Line(String name, String colour, List<Point> points) {}

    /** From the lowest tick to the highest. */
    private record Axis(List<Double> ticks, boolean isLogarithmic) {
        /** What is infinite is drawn at the top. */
        double y(double value) {
            double low = ticks.getFirst();
            double high = ticks.getLast();
            double within = Math.clamp(value, low, high);
            double share = isLogarithmic ? Math.log(within / low) / Math.log(high / low) : within / high;
            return BOTTOM - share * (BOTTOM - TOP);
        }
    }

    TimeChart(int width, double seconds, List<ExecutedFault> faults) {
        this.width = width;
        this.seconds = Math.max(1, seconds);
        this.faults = faults;
    }

    <T> TimeChart line(
            String name, String colour, List<T> items, ToDoubleFunction<T> atSeconds, ToDoubleFunction<T> value) {
        lines.add(new Line(
                name,
                colour,
                items.stream()
                        .map(item -> new Point(atSeconds.applyAsDouble(item), value.applyAsDouble(item)))
                        .toList()));
        return this;
    }

    String linear(DoubleFunction<String> unit) {
        double highest = finiteValues().filter(value -> value > 0).max().orElse(1);
        double step = roundStep(highest / 4);
        List<Double> ticks = DoubleStream.iterate(0, tick -> tick < highest + step, tick -> tick + step)
                .boxed()
                .toList();
        return render(new Axis(ticks, false), unit);
    }

    String logarithmic(DoubleFunction<String> unit) {
        double low = Math.pow(
                10, Math.floor(Math.log10(Math.max(1, finiteValues().min().orElse(1)))));
        double highest = Math.max(10 * low, finiteValues().max().orElse(1));
        List<Double> ticks = DoubleStream.iterate(low, tick -> tick < 10 * highest, tick -> 10 * tick)
                .boxed()
                .toList();
        return render(new Axis(ticks, true), unit);
    }

    private String render(Axis axis, DoubleFunction<String> unit) {
        add("<div class=legend>");
        lines.forEach(line -> add("<span class=%s><i></i>%s</span>", line.colour(), Units.escaped(line.name())));
        add("</div><svg viewBox='0 0 %d %d' role=img>", width, HEIGHT);
        drawFaults();
        drawGrid(axis, unit);
        lines.forEach(line -> drawLine(line, axis));
        return svg + "</svg>";
    }

    private void drawFaults() {
        double labelEnd = 0;
        for (int index = 0; index < faults.size(); index++) {
            ExecutedFault fault = faults.get(index);
            double from = x(fault.startMicros() / 1e6);
            double span = Math.max(1, x(fault.endMicros() / 1e6) - from);
            add("<rect class=fault x='%.1f' y='%d' width='%.1f' height='%d'>", from, TOP, span, BOTTOM - TOP);
            add(
                    "<title>%s %s</title></rect>",
                    fault.planned().action().word(), fault.planned().target());
            double label = Math.max(from, labelEnd);
            add("<text class=mark x='%.1f' y='%d'>%d</text>", label, TOP - 6, index + 1);
            labelEnd = label + LABEL_WIDTH;
        }
    }

    private void drawGrid(Axis axis, DoubleFunction<String> unit) {
        for (double tick : axis.ticks()) {
            add("<path class=grid d='M%d %.1fH%d'/>", LEFT, axis.y(tick), width - RIGHT);
            add("<text x='%d' y='%.1f' text-anchor='end'>%s</text>", LEFT - 8, axis.y(tick) + 4, unit.apply(tick));
        }
        double step = roundStep(seconds * 90 / width);
        for (double at = 0; at <= seconds; at += step) {
            add("<text x='%.1f' y='%d' text-anchor='middle'>%s s</text>", x(at), HEIGHT - 6, Units.brief(at));
        }
    }

    private void drawLine(Line line, Axis axis) {
        add("<polyline class='%s' points='", line.colour());
        line.points().forEach(point -> add("%.1f,%.1f ", x(point.seconds()), axis.y(point.value())));
        add("'/>");
        for (Point point : line.points()) {
            if (Double.isInfinite(point.value()) || line.points().size() == 1) {
                add(
                        "<circle class='%s' cx='%.1f' cy='%.1f' r='3'/>",
                        line.colour(), x(point.seconds()), axis.y(point.value()));
            }
        }
    }

    private double x(double atSeconds) {
        return LEFT + Math.clamp(atSeconds / seconds, 0, 1) * (width - LEFT - RIGHT);
    }

    private DoubleStream finiteValues() {
        return lines.stream()
                .flatMap(line -> line.points().stream())
                .mapToDouble(Point::value)
                .filter(Double::isFinite);
    }

    /** The next of 1, 2, 5, 10, 20 and so on. */
    private static double roundStep(double atLeast) {
        double power = Math.pow(10, Math.floor(Math.log10(atLeast)));
        return DoubleStream.of(1, 2, 5)
                .map(digit -> digit * power)
                .filter(step -> step >= atLeast)
                .findFirst()
                .orElse(10 * power);
    }

    @SuppressWarnings("AnnotateFormatMethod") // That annotation is not among the dependencies.
    private void add(String format, Object... values) {
        svg.append(String.format(Locale.ROOT, format, values));
    }
}
