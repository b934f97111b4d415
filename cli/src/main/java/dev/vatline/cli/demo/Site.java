package dev.vatline.cli.demo;

import java.util.List;

/** Where one of the demo's banks is. Each region has three kernels, each led by a node of its own. */
record Site(String name, String region, int kernel) {
    static final int DELAY_MILLIS = 40;
    static final String CLIENT_REGION = "eu";

    /** Every hop crosses between the two regions that the client is not in. */
    static final List<Site> ROUTE = List.of(
            new Site("boston", "us", 3),
            new Site("tokyo", "asia", 6),
            new Site("chicago", "us", 4),
            new Site("seoul", "asia", 7),
            new Site("denver", "us", 5),
            new Site("taipei", "asia", 8),
            new Site("miami", "us", 3),
            new Site("manila", "asia", 6),
            new Site("austin", "us", 4),
            new Site("mumbai", "asia", 7));

    /** The injected delays from the client, through these sites, and back. */
    static int floorMillis(List<Site> path) {
        int crossings = 0;
        String region = CLIENT_REGION;
        for (Site site : path) {
            crossings += site.region.equals(region) ? 0 : 1;
            region = site.region;
        }
        return DELAY_MILLIS * (crossings + (region.equals(CLIENT_REGION) ? 0 : 1));
    }
}
