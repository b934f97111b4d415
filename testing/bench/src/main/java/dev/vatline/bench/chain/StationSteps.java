package dev.vatline.bench.chain;

import java.util.List;

interface StationSteps {
    Desk found(List<Station> links, List<Station> accounts, List<Integer> accountNumbers);

    void expire(long id);

    void releaseSome();
}
