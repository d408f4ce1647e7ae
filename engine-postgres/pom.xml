<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.lazyrep</groupId>
    <artifactId>lazyrep-parent</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>lazyrep-engine-postgres</artifactId>

  <properties>
    <!-- Each test class starts its own PostgreSQL servers, and uses about one core. -->
    <forkCount>0.1C</forkCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.lazyrep</groupId>
      <artifactId>lazyrep-replica</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.lazyrep</groupId>
      <artifactId>lazyrep-pgwire</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.lazyrep</groupId>
      <artifactId>lazyrep-sql</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.github.ben-manes.caffeine</groupId>
      <artifactId>caffeine</artifactId>
    </dependency>
    <dependency>
      <groupId>it.unimi.dsi</groupId>
      <artifactId>fastutil-core</artifactId>
    </dependency>
  </dependencies>
</project>
