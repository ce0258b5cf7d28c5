"""What works straight to a service works through Homing."""
