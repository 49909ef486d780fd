package io.ringstream.harness.workload;

/**
 * A firm with offices of very unequal size. People log on to their hosts, and hosts keep to a few
 * habits. Half of the offices reach the same few hubs and so form one giant group; the others are
 * groups of their own until a visitor bridges them; lab machines stay in groups of four. About one
 * entity exists for every twelve links, times its {@code age}.
 *
 * <pre>
 * entities = hubs | offices, each of people: host, account, service, service | strangers
 * </pre>
 */
final class Office implements Workload {
  private static final int HUBS = 64;
  private static final int SENSORS_PER_OFFICE = 10;
  private static final int MAX_OFFICES = 4_000;

  private static final int MAX_LATENESS_MILLIS = 20 * 86_400_000;

  /** Who sends the batches, and how large they are. */
  enum Senders {
    UNEVEN(1024),
    ONE_HOT(1024),
    /** One a second from each of 40,000 sensors comes to just under 900,000 links. */
    SWARM(22);

    private final int linksPerBatch;

    Senders(int linksPerBatch) {
      this.linksPerBatch = linksPerBatch;
    }
  }

  private final long seed;
  private final Senders senders;
  private final int batches;
  private final int offices;
  private final int people;
  private final int firstStranger;
  private final int linksPerVisit;
  private final int linksPerStranger;

  Office(long seed, long links, Senders senders, int age) {
    this.linksPerStranger = 16 * age;
    this.seed = seed;
    this.senders = senders;
    this.batches = Math.toIntExact(Math.ceilDiv(links, senders.linksPerBatch));
    this.offices = Math.clamp(links / 20_000, 8, MAX_OFFICES);
    this.people = 16 * Math.toIntExact(Math.ceilDiv(links, 1_600L * age * offices));
    this.firstStranger = HUBS + 4 * people * offices;
    this.linksPerVisit = Math.toIntExact(4 * links / offices + 1);
  }

  @Override
  public int batches() {
    return batches;
  }

  @Override
  public int linksPerBatch() {
    return senders.linksPerBatch;
  }

  @Override
  public int entities() {
    return Math.toIntExact(
        firstStranger + Math.ceilDiv((long) batches * linksPerBatch(), linksPerStranger));
  }

  @Override
  public int producer(int index) {
    return switch (senders) {
      case UNEVEN -> sensor(index);
      case ONE_HOT -> index % 5 < 3 ? 0 : sensor(index);
      case SWARM -> index % (MAX_OFFICES * SENSORS_PER_OFFICE);
    };
  }

  @Override
  public Batch batch(int index) {
    var dice = new Dice(seed, index);
    Batch batch = Batch.ofSize(linksPerBatch());
    int sensor = sensor(index);
    int office = sensor / SENSORS_PER_OFFICE;
    long now = millisAt(index);
    for (int row = 0; row < batch.size(); row++) {
      int person = dice.skewed(people);
      batch.src()[row] = host(office, person);
      batch.dst()[row] = partner(dice, office, person, (long) index * batch.size() + row);
      batch.millis()[row] = now - dice.below(dice.oneIn(512) ? MAX_LATENESS_MILLIS : 3_000);
      batch.sensor()[row] = sensor;
      batch.tags()[row] = tags(dice, office);
    }
    return batch;
  }

  @Override
  public Naming naming(int entity) {
    if (entity < HUBS || entity >= firstStranger) {
      return Naming.STRANGER;
    }
    return switch (entity % 4) {
      case 0 -> Naming.HOST;
      case 1 -> Naming.ACCOUNT;
      default -> Naming.SERVICE;
    };
  }

  private int sensor(int index) {
    var dice = new Dice(~seed, index);
    return dice.skewed(offices) * SENSORS_PER_OFFICE + dice.below(SENSORS_PER_OFFICE);
  }

  private int partner(Dice dice, int office, int person, long serial) {
    int roll = dice.below(100);
    if (person % 16 >= 14) {
      return host(office, roll < 10 ? person ^ 1 : person) + 1;
    }
    if (serial % linksPerStranger == 0) {
      return firstStranger + (int) (serial / linksPerStranger);
    }
    if (dice.oneIn(linksPerVisit)) {
      return host(dice.below(offices), 0);
    }
    if (roll < 25) {
      return host(office, person) + 1;
    }
    if (roll < 45) {
      return office % 2 == 0 ? dice.skewed(HUBS) : host(office, 0) + 2;
    }
    var habit = new Dice(seed + dice.skewed(12), host(office, person));
    return host(office, habit.skewed(people)) + 2 + habit.below(2);
  }

  private int host(int office, int person) {
    return HUBS + 4 * (office * people + person);
  }

  private static int tags(Dice dice, int office) {
    int incident = office % 8 == 3 && dice.oneIn(12) ? Tag.INCIDENT.bit() : 0;
    return incident | (dice.oneIn(40) ? Tag.VPN.bit() : 0);
  }
}
