package dev.vatline.platform.wire;

/**
 * A kernel that takes no new vats or sessions. It keeps the sessions, promises and names that it has, and goes on serving them.
 *
 * @param heir the open kernel that gets its placed vats, and whatever is asked for by its number
 * @param isClosed whether its vats have left
 * @param formerRegion where it was retired, if it has followed its heir to another region, and otherwise empty
 */
public record Retiree(int kernel, int heir, boolean isClosed, boolean isCounted, String formerRegion)
        implements Replaced {

    public static Retiree starting(int kernel, int heir) {
        return new Retiree(kernel, heir, false, true, "");
    }

    public Retiree closed() {
        return new Retiree(kernel, heir, true, isCounted, formerRegion);
    }

    @Override
    public Retiree uncounted() {
        return new Retiree(kernel, heir, isClosed, false, formerRegion);
    }

    public Retiree withHeir(int next) {
        return new Retiree(kernel, next, isClosed, isCounted, formerRegion);
    }

    public Retiree movedFrom(String region) {
        return new Retiree(kernel, heir, isClosed, isCounted, formerRegionOr(region));
    }

    public String formerRegionOr(String present) {
        return formerRegion.isEmpty() ? present : formerRegion;
    }
}
